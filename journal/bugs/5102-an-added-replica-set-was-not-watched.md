# 5102: a replica set that was added later was not watched

**Found by** the review of b8b6e82a.

**Showed.** A primary had grown from two replica sets to three, and the third lost its majority. Writes in the west took effect and ended as unknown, where they must be refused (P5).

**Cause.** Four places took the first N shards to lie one on each of N sets. That holds at founding. But when a set is added, each old one keeps its lowest shards, so shards 0, 1 and 2 were on sets 0, 1 and 0.
The other three places left the new set out too: its dropped erasures were never made up for, its laggards were never shunned, and `connect_ahead` did not connect to it.

**Fix.** The watch on the primary goes by the numbers of the sets. The others ask `ClusterMap::shard_of_each_set`, which goes by where the shards are.

**Cost.** None.

**Test.** `so_it_does_for_a_set_that_was_added_later` in the simulator, and `5102-added-replica-set-is-lost-and-writes-are-not-refused.py`.
