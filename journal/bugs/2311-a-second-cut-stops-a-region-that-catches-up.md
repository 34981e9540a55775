# 2311: a second cut stops the reads of a region that is catching up

**Found by** the review of f470ff93.

**Showed.** A region returned after more than `region_grace`, and was cut off again when only one of its sets had caught up. That set then said "retry".

**Cause.** A replica that catches up applies the primary's pruning, or takes its snapshot, and so loses the state at the region's tide mark. The mark cannot rise until every shard has caught up.

**Given up.** Nothing was built. What follows shows that no fix can be whole, and what a partial one would take.

The region must read all shards at one time. It has them at its mark, and the primary has pruned every state between that mark and some later time. So the next time that all shards can share is that later one.
The shards arrive one after another, and the link can fail between any two. Until the last has arrived, the region therefore needs every shard's state at the old mark. To get there, it must also hold every other shard's new state.
If the tree has been replaced meanwhile, those have no row in common. So on disks with room for less than two trees, a region must either give up its old state or never catch up. Holding back the entries that prune does not help: the replica could then never report the later time that the mark waits for.

With that room a fix is possible. Each replica would keep its state at the mark beside the new one, across restarts, and read from it until the mark has passed. That is a second stored generation for each group, and a second way for reads. The bug gives no wrong answer and loses nothing,
and it takes an absence of more than `region_grace` and then a second cut. We judged that change the greater risk.

**Tests.** `a_region_that_is_cut_off_again_while_it_catches_up_goes_on_listing` is expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
