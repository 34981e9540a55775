# 3483: a last survivor without a witness confirmed any change of the map

**Found by.** The author of the fix of [3282](3282-a-survivor-without-storage-could-not-rejoin-a-region.md), which caused it.

**Showed.** A primary had lost its other regions, and had heard from no storage node since it started. It refused writes, since it might be an old image from before a move, but confirmed `admin set`. If it was such an image, that change was lost.

**Cause.** The fix of 3282 had to let a region rejoin without a witness, and let every change of the map through.

**Fix.** Only a map that changes nothing but to make lost regions active goes through. An old image can log that too, but `admin rejoin` succeeds only once the region follows that primary.

**Cost.** Such a primary needs its storage nodes or `admin go-alone` for other changes, as it does for writes.

**Test.** `a_last_survivor_without_a_witness_lets_a_region_rejoin_and_changes_nothing_else`.
