# 952: a write that the mount cannot see is told no by its region's past (open)

**Shows.** As 934, where the mount may not trace the caller, has `--no-prefetch`, or is called through an `io_uring` or by a 32-bit program. And in a cut, `mkdir` of a directory that the region shows says `EEXIST`. The audit also saw a `rename` onto one say `EISDIR`, when its source had been moved away.
A create through a link can also be told `ENOENT`, if the link's target has a name that the region lacks and that is the new name too: the mount takes that miss for the end of the path.

**Cause.** FUSE sends the same lookup for `stat` as for `unlink`. Only the caller's system call tells them apart.

**In a cut no fix is possible** for such a caller. The lookup of a name that the region lacks must give `ENOENT` if it is for `stat` (P5a), and `EROFS` if it is for `unlink` (P5).
The mount gets the same request for both, and no other follows.

**Tried.** Outside a cut a fix is possible, but only by asking the primary during reads too. Two were built, and run with `--no-prefetch` and a round trip of 100 ms:

| Catch up before | The test | False `EEXIST` from `mkdir` | `ls -l` of 100 files | 10 searches of a `PATH` that begins on the mount |
|---|---|---|---|---|
| nothing, as now | fails | 10 of 10 | 0.4 s | 0.1 s |
| each miss | holds | 10 of 10 | 0.3 s | 1.7 s |
| each lookup | holds | 0 of 10 | 27 s | 3.0 s |

Neither was kept. The first leaves every false no that rests on a name which is found. The second makes each name of each read wait for the primary, on most mounts that are not root's,
which is what a region is there to avoid. That was judged worse than a no which changes nothing, and was true in the caller's region.
`/proc/PID/wchan` needs no right to trace, but names only the wait for the mount.

**Test.** `unseen-write-is-answered-from-the-past.py`, which is expected to fail.
