# 220: an open listing failed after the retention period

**Showed.** `readdir` gave `EAGAIN` for good.

**Cause.** Each page was read at the time of the first, which had been pruned.

**Fix.** The listing then goes on after its last name, in a new snapshot.

**Test.** `held-listing-fails-after-retention.py`.

**Cost.** Such a listing is not of one instant. A `seekdir` back to an earlier page counts entries in the new snapshot.
