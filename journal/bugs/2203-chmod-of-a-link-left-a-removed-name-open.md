# 2203: `chmod` of a hard link left a removed name open

**Found by.** The review of f470ff93.

**Showed.** After `ln old new; rm old; chmod 600 new`, another user read the file with `cat --at T old`, and restored it with mode 644.

**Cause.** The end of one name was taken for the end of the file.

**Fix.** When a name of a linked file is removed or replaced, the same step makes one surviving name its [heir](2202-chmod-after-a-restore-left-the-past-open.md), in the same directory if there is one. `put --replace` of a linked file makes a new inode that keeps the permissions, so that is an heir too.

**Options that lost.** None was built. The list of a file's names cannot be asked later, since it is deleted when one name is left, which is the usual case. Counting a linked version without a pointer as closed would need no `finalize`, but would refuse reads that harm nobody and work in 0.2.0.

**Cost.** It needs `finalize`, and applies to names that end after it. A user who cannot reach the one name that was recorded loses the past, even if a third name is open to them.

**Test.** The cases with `ln` in `heirs.rs`, and `2203-chmod-of-a-link-leaves-a-removed-name-open.py`.
