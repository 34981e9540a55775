# 4505: a new cluster's first failover of the coordinator started a pass over all files

**Found by** a run on 84 machines with 100 million files. No term had jumped, and nothing is purged during a pass.

**Cause.** A cluster that comes from 0.2 needs one pass if a shard has ever noted a loss, and a row says whether it has had that. A new cluster lacks the row too, and a sweep that drops an intent notes a loss.

**Fix.** Only a cluster whose map has the time of an upgrade is recounted. An upgraded one can still have its one pass begin so.

**The option that lost.** The shard could set the row at its first sweep. That would spare upgraded clusters too, but old logs would replay to another state.

**Tests.** `none_follows_a_failover_amid_a_transaction`. `and_so_does_one_that_came_back_before_an_upgrade` now gives its map that time.
