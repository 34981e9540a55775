# 3003: a full device never erased its purged files

**Found by** a tester of the core.

**Showed.** Another program filled the storage devices. One small file was removed, and then 80 MiB of large ones. None of their blocks was ever erased, and the cluster stayed full.

**Cause.** The small erasure left a sparse segment, whose blocks were to move. That took all the room that had been freed, and failed. Undoing it clears the new slots before it punches the bytes out. Those slots lay in a hole of the file, so writing zeros there needed room too. Every later erasure tried that first, and ended with its error before it removed a long block.

**Fix.** A slot that cannot be written for lack of room counts as cleared if it reads as zeros. And long blocks are removed whatever becomes of the packed ones.

**Options that lost.** Asking for the free room before a move leaves the race with the other program, and any other failed write ends in the same state. It was not built.

**Cost.** None.

**Test.** `3003-full-device-never-erases-its-purged-files.py`.
