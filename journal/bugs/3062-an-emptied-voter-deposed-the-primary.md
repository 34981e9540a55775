# 3062: one voter with an empty disk deposed the whole primary

**Found by.** A tester of the operator's tools. The lease of 2111 had made it worse.

**Showed.** A voter that had been added after a move started with an empty disk, and asked a lagging node how the epoch had begun. Soon all voters took their region for lost, and refused writes for good.

**Cause.** A node that enters an epoch went by the map of the peer that told it, even one too old to have the node. It then stored that the cluster had gone on without it. Its next question would have mended that, but its neighbours had meanwhile taken its word, and nothing clears theirs.

**Fix.** The node goes by the newer of the peer's map and its own, and disregards an epoch from before its own map's. A node that has yet to enter its map's epoch tells no neighbour that it is deposed, since it may only have been removed.

**Cost.** None.

**Test.** `3062-one-emptied-voter-deposes-the-primary-for-good.py`.
