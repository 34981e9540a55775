# 3260: a job's `flock` moved another job's reader in the middle of a file

**Found by** a tester of the fixes of 3041 and 3112, which caused it.

**Showed.** A parent opened a file, gave it to `cat`, and closed it. After a rewrite elsewhere, a second child ran `flock 4`. `cat` printed parts of both versions, and exited with 0. A shell's own `while read` loop was moved likewise.

**Cause.** The rule looked at the locker's offsets, and not at those of the open that it moved. For the shell's own readers it looked at none.

**Fix.** A reader follows another process's `flock` only if its opener still has a descriptor for each of its opens, and all are at offset 0.

**Cost.** A mount that cannot see descriptors still moves the shell's own readers, since leaving them would lose an update. That is [3423](3423-a-flock-moves-an-unseen-reader.md).

**Test.** `3260-flock-moves-a-reader-in-the-middle-of-a-file.py`.
