# 2901: masked ids made `restore --at` of another's unreadable file fail

**Found by.** A tester of the fix of 2207, which caused it.

**Showed.** A directory's owner restored root's file of mode 600. The second time she was told "permission denied".

**Cause.** A masked id takes most of its bits from the inode number, which a restore changes. The client no longer saw that two versions had the same bytes, and tried to copy them. We had thought of that comparison, and wrongly held that such a user could restore nothing anyway.

**Fix.** A masked id has a bit that says so, and `FileId::is_like` compares only what both ids show.

**Cost.** For such a user, two versions of one length look alike once in a million times.

**Test.** `2901-restore-at-of-anothers-unreadable-file-is-denied.py`.
