# 3443: a private file's write, `fsync` or close hung with the spool's disk

**Found by** the author of the fix of [2303](2303-a-hung-spool-stopped-the-mount.md). It was the larger part of [3108](3108-a-spooled-file-hangs-with-its-spool.md).

**How it showed.** With the spool's file system frozen, a writer whose file had bytes there got no answer at the timeout.

**Cause.** A draft waits for its spool's reads, writes and notes without a limit, and so did its caller.

**Fix.** The draft still waits, since a call to the disk cannot be taken back, but the caller does not. While a call lasts, the mount tries to make a file in the spool. If both have lasted for the timeout, the caller gets `ETIMEDOUT`, and the work goes on without it. The file is never saved after that, since its writer may have given up or written the file anew. Its bytes become an unfinished version.

**Options that lost.** A time limit on each call to the disk would turn a stall into an error of the disk, which ends a log and costs it the lines that wait. It was not built.

**A failed attempt.** At first a log was answered so too. That was [3562](3562-a-stalled-spool-let-mv-publish-a-prefix.md).

**Cost.** A private file whose spool stalls for longer than the timeout must be written again, where it used to wait.

**Tests.** `write-to-a-spooled-file-hangs-with-the-spool.py` and `calls-that-outwait-a-hung-spool-do-no-harm-later.py`.
