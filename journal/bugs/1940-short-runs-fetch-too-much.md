# Short runs of reads fetch four times their bytes

**Found by** the review of f470ff93. **Not fixed.**

**Cause.** The client keeps its own read-ahead within twice what has been read. The kernel's comes on top, and the mount cannot tell it from a program's reads.

**Attempt.** I narrowed the kernel's window and ran the script once for each size. At Linux's default of 128 KiB the mount still fetched 4.08 times what was read, and at 32 KiB 2.08 times.
So even that misses the bound. Its cost was not measured, but 128 KiB already [costs a stream a fifth](../read-ahead.md), and the bound exists to save time. I did not keep it.

**Test.** `1940-short-runs-of-reads-fetch-four-times-their-bytes.py`, which is expected to fail.
