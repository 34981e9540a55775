# 2763: `lost-files` named nothing after a rejoin with empty disks

**Found by** a tester of the operator's tools.

**Showed.** It printed an empty list, while reads of the file failed in both regions.

**Cause.** It went by whether a region had once been given the file.

**Fix.** A copy that the registry doubts no longer counts by itself. If all of a file's copies are doubted or missing, the blocks of the doubted ones are visited. Nodes that do not answer count against a file only if a loss or a suspicion has been logged, as it is at a rejoin. So a region that is merely down makes no file lost.

**Options that lost.** Counting every doubt as a loss: all of a region's volumes are suspect after a rejoin, and an operator may remove what is listed. Visiting every block: that is a whole `check`.

**Cost.** While some file has only doubted copies, a second pass over that region's rows, and a read of one page of each of the file's blocks.

**Tests.** `2763-lost-files-is-empty-after-a-rejoin-with-empty-disks.py`.
