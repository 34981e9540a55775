# 3108: some calls on a spooled file hang for as long as the spool's disk does

**Found by** the author of the fix of [2303](2303-a-hung-spool-stopped-the-mount.md), which leaves it.

**How it shows.** With the spool's file system frozen, a rename, a truncation, an open or an unlock of a file that has bytes there gets no answer at the timeout. Nor does any call on a stream. They go on when the disk does.

**Cause.** A draft waits for its spool's reads, writes and notes without a limit.

**Mended in part.** A write, an `fsync` and a close of a private file now end at the timeout: see [3443](3443-a-write-hung-with-its-spool.md).

**The rest is open, and little was built for it.** That fix answers the caller and lets the work go on. A rename or a truncation that went on so could take effect after the caller's next write, which breaks P11, so each would need its own way to be called off. And the error would end a stream's job, so the next command could publish the start of its output. We built that for logs, and took it out again: see [3562](3562-a-stalled-spool-let-mv-publish-a-prefix.md).

**Test.** `rename-of-a-spooled-file-hangs-with-the-spool.py`, which is expected to fail.
