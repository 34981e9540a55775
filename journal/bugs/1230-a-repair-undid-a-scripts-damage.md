# 1230: a repair undid the damage that the script of 835 had made (a wrong test)

**Showed.** Once in CI, with "the readers failed". Side by side, 9 of 56 runs failed. The readers had read the whole file, since its removed blocks were back.

**Cause.** A block of a new cluster's first file is sometimes written again up to 0.2 s after the save. By the code, a new volume's first check lists the disks during the write, and mends a block that has arrived since.
That is harmless: the save waits for all its blocks, and the copy is synced before it takes the place of the block. But the script removed the blocks at once, and that copy brought the others back.

**Fix.** The scripts of 835 and 794 remove the blocks until they stay away. `332-many-stalled-readers-stop-all-reads-of-a-mount.py` waits before it moves them. Their checks and limits are as they were.

**What remains.** `332-one-stalled-reader-stops-all-reads-of-a-mount.py` and the scripts of 103 count blocks, and cannot tell if they meet such a copy half written. We have not seen that. The keeper could look again before it replaces a block.
