# 2031: a resumed import loses times of access

**Found by** the review of f470ff93.

**How it showed.** Files that a killed run had read got that run's time from the next.

**Cause.** Our own reads moved the source's times.

**Fix.** Files and directories are read with `O_NOATIME`.

**Options that lost.** Setting the time back would move the source's ctime, and a kill can come first.

**Cost.** None. The kernel allows it only to root and the file's owner.

**Test.** `2031-resumed-import-loses-times-of-access.py`.
