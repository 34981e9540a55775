# An incremental backup missed a file whose writer had called `fstat`

**Found by** a tester of the fixes.

**How it showed.** A job wrote a new file, called `fstat`, and closed it seconds later. A backup in between could not see it, and `find -newer` never found it afterwards.

**Cause.** [The fix of 1922](1922-ctime-moved-at-the-close.md), in 65dca800, kept a date that had been shown, however old.

**Fix.** It is kept only if it is under a second old as the save begins. A file that no backup has is worse than a `git rebase` that stops.

**Cost.** A git that stalls for a second between its write and its close can again take its file for changed.

**Test.** `2605-incremental-backup-misses-a-file-whose-writer-called-fstat.py`.
