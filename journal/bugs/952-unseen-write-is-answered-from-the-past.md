# 952: a write that the mount cannot see is told no by its region's past (open)

**Shows.** As 934, where the mount may not trace the caller, has `--no-prefetch`, or is called through an `io_uring` or by a 32-bit program. And in a cut, `mkdir` of a directory that the region shows says `EEXIST`. The audit also saw a `rename` onto one say `EISDIR`, when its source had been moved away.

**Cause.** FUSE sends the same lookup for `stat` as for `unlink`. Only the caller's system call tells them apart.

**Tried.** To catch up for every such lookup would make each read wait for the primary, since any answer can end some write, and would still leave the cut. To do so only for misses leaves `EEXIST`, and has
every search of a `PATH` wait. `/proc/PID/wchan` needs no right to trace, but names only the wait for the mount. Nothing is changed by such a no, and it was true in the caller's region.

**Test.** `unseen-write-is-answered-from-the-past.py`, which is expected to fail.
