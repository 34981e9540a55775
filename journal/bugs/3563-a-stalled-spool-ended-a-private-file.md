# 3563: one stall of the spool ended an open private file

**Found by** a tester of an attempt at [3108](3108-a-spooled-file-hangs-with-its-spool.md), which caused it.

**How it showed.** The spool was frozen for three timeouts, and an `fsync` gave `ETIMEDOUT`, though its save had reached the cluster. After the thaw the descriptor could never save again, against E5.

**Cause.** The attempt marked such a file for good, lest a late save undo its writer's next one.

**Fix.** The attempt was undone. **Cost.** The caller waits for the disk again.

**Test.** `3563-private-file-cannot-be-saved-after-its-spool-has-stalled.py`.
