# 3108: calls on a spooled file hang for as long as the spool's disk does

**Found by** the author of the fix of [2303](2303-a-hung-spool-stopped-the-mount.md), which leaves it.

**How it shows.** With the spool's file system frozen, a writer whose file has bytes there gets no answer at the timeout. It goes on when the disk does.

**Cause.** A draft waits for its spool's reads, writes and notes without a limit.

**Open, and nothing was built.** A call to the disk cannot be taken back. A note that landed after its draft had given up, or had saved, would have the next mount save those lines again. A fix needs a way to void such a note that does not use the hung disk.

**Test.** `write-to-a-spooled-file-hangs-with-the-spool.py`, which is expected to fail.
