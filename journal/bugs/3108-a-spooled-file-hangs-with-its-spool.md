# 3108: calls on a spooled file hang for as long as the spool's disk does

**Found by** the author of the fix of [2303](2303-a-hung-spool-stopped-the-mount.md), which leaves it.

**How it shows.** With the spool's file system frozen, a call on a file that has bytes there gets no answer at the timeout. It goes on when the disk does.

**Cause.** A draft waits for its spool's reads, writes and notes without a limit.

**A failed attempt.** In b7cce5e3 the draft still waited, since a call to the disk cannot be taken back, but the caller of a write, an `fsync` or a close did not. It got `ETIMEDOUT`, and the work went on without it. The file was never saved after that, since its writer might have written it anew. It was called 3443, and passed its tests.
A tester broke it twice within half an hour. The error ended a job, and the next command published the start of its output ([3562](3562-a-stalled-spool-let-mv-publish-a-prefix.md)). Once streams were left out, a private file could still never be saved after one stall ([3563](3563-a-stalled-spool-ended-a-private-file.md)). A wait is less bad than either, so we undid it.

**Given up.** A rename or a truncation that went on without its caller could take effect after that caller's next write, which breaks P11, so each would need its own way to be called off. A time limit on each call to the disk would turn a stall into an error of the disk, which costs a log the lines that wait. Neither was built.

**Tests.** `3108-write-to-a-spooled-file-hangs-with-the-spool.py` and `3108-rename-of-a-spooled-file-hangs-with-the-spool.py` are expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
