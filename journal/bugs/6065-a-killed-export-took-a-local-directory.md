# 6065: a killed export took a local directory from its owner

**Found by** a tester of the fix of [5303](5303-export-filled-a-directory-of-its-former-owner.md), of which it was a regression.

**Showed.** After a kill while the directories below a closed one were renewed, one that was only local stayed root's, with mode 1700. An immutable file ended the run, with other entries left in a draft.

**Cause.** The owner and mode of each such directory were only in memory, and nothing was moved back after an error.

**Fix.** They are noted in an extended attribute first, which the next run goes by. On a file system without those, the bug remains. After an error the entries are moved back, and a directory with an entry that cannot be moved keeps its inode.

**Test.** `tests/regressions/export/6065-*.py`.
