# 1690: `dev up` gave up on a cluster whose primary had moved

**Shows.** After `admin move-primary` and `dev down`, `dev up` waits two minutes and says that a node "holds no replica of that group". `scripts/make-sample-cluster` met it.

**Cause.** Its calls carried epoch 0, so every node turned them away.

**Fix.** It goes by the epoch of the map that it has just been given.

**Test.** `dev::up_finds_that_a_cluster_serves_after_its_primary_has_moved`.
