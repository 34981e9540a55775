# 1031: a listing that outlasts the retention period shows a moved file twice or not at all

**Showed.** In the audit, seed 550003, with a retention of 6 s on an overloaded machine. Two listings of 25 s on a mount counted 2,398 and 2,396 of 2,397 files, some of which were being renamed. That breaks P2a and D1.

**Cause.** It is the cost of [220](220-held-listing.md): once its snapshot has been pruned, a listing goes on after its last name in a new one.

**Fix.** The mount reads the new snapshot from its start, and compares each page that it has read before by a hash of its names and inode numbers.
If all agree, the whole listing is that of the new snapshot. Otherwise `readdir` gives `ESTALE`, and `rewinddir` begins anew. The reader's unsaved files that have since been saved or removed are dropped from it.

**Tests.** `1031-slow-listing-shows-a-moved-file-twice.py`, and `1031-slow-listing-goes-on-if-what-it-read-is-unchanged.py` for what must still work.

**Cost.** A listing of more than 1,000 entries that outlasts the retention period fails if a name in the pages that it has begun has changed, even by its own reader, such as a loop that removes each entry.
It also fails if reading those pages again takes a whole retention period. Since [1065](1065-slow-reader-that-removes-fails.md) both happen only where the mount could not read ahead.
