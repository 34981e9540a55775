# The cache on a compute node's disk

This is the design of [shelved/disk-cache.md](shelved/disk-cache.md), which has the alternatives. Five things changed.

1. It lies above `StoredFile::read_span`, so it is given only bytes that have passed the hash tree. `check --contents` and a close's look for its blocks go to the disks, below it.
2. Its label has a format number. A ring of another format is begun anew.
3. A disk that hung held reads for 10 s, was left alone for 10 s, and held them again. A time limit for each read would be wrong too, since reads queue for six threads. Now the cache counts as hung once
   threads are at work and none has finished for 2 s, and is passed by until one does.
4. If all chunks open and the span's CRC fails, all are stored again.
5. `warm` ends when a pass misses nothing. It had ended when a pass stored nothing, which a hung cache does too.

**On a virtual machine's disk with ext4**, `warm` fetched a file of 512 MiB in 0.62 s. With the cache's pages dropped before each run, `cat` took 0.32, 0.34 and 0.29 s, against 0.17 to 0.20 from a cluster on loopback and tmpfs.
The host may have had those pages in memory. A data set larger than memory was not tried.
