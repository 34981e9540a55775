# 3125: a snapshot was not found after the grace had been raised

**Found by.** The author of the fix of [2415](2415-a-snapshot-was-not-found-in-a-region-that-caught-up.md), which left it.

**Showed.** A region was away for longer than `region_grace`, which was then raised. While the region caught up, it denied a snapshot that its own tree still had.

**Cause.** The catalog judged by the present grace whether a deletion beyond the region's mark could have been pruned.

**Fix.** After `finalize` the catalog stores the time of the last deletion that it has pruned, and says "retry" if that is beyond the mark.

**Cost.** One row. Deletions that were pruned before `finalize` have left no time, so for those only the rule of 2415 holds.

**Test.** `3125-snapshot-is-not-found-after-the-grace-was-raised.py`.
