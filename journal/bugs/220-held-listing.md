# 220: an open listing failed after the retention period

**Showed.** `readdir` gave `EAGAIN` for good.

**Cause.** Each page was read at the time of the first, which had been pruned.

**Fix.** The listing then goes on after its last name, in a new snapshot.

**Test.** `220-held-listing-fails-after-retention.py`.

**Cost.** Such a listing was not of one instant, until [1031](1031-slow-listing-is-not-one-instant.md).

**A hole.** A `seekdir` back to an earlier page counted entries in the new snapshot, and so silently skipped a name if one before it had gone. The mount now keeps a hash of each page's names,
and gives `ESTALE` if they differ. `rewinddir` always works. To be exact it would have to keep every name that it has listed. Test: `220-seekdir-skips-a-name-after-the-retention.py`.
