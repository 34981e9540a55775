# 2415: a snapshot was not found in a region that was catching up

**Found by** the review of f470ff93.

**Showed.** A region returned after more than `region_grace`, and the catalog's shard caught up first. The region's tree still pointed to a snapshot that was deleted since, but denied that snapshot, and listed none.

**Cause.** The deletion had been pruned, and a missing row was taken for "not there at the tide mark".

**Fix.** A shard prunes beyond a region's mark only once the mark is further behind than the grace. So outside the primary the catalog says "retry" if it is that far beyond the mark, or has pruned any history beyond it. That goes only for a pruned name, an unknown id, and a listing once any name has been pruned.

**Option that lost.** Storing the time of the last pruned deletion. That is exact, but is a new row, so it would wait for `finalize` and know nothing of earlier deletions.

**Left.** The wrong answer remained if the grace was raised between the pruning and the return. That was [3125](3125-a-snapshot-was-not-found-after-the-grace-was-raised.md), and is mended.

**Cost.** In that state `snapshot list` says "retry" even if it would have been right.

**Test.** `2415-snapshot-is-not-found-in-a-region-that-catches-up.py`.
