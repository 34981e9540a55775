# 2311: a second cut stops the reads of a region that is catching up

**Found by** the review of f470ff93.

**Showed.** A region returned after more than `region_grace`, and was cut off again when only one of its sets had caught up. That set then said "retry".

**Cause.** A replica that catches up applies the primary's pruning, or takes its snapshot, and so loses the state at the region's tide mark. The mark cannot rise until every shard has caught up.

**Given up.** Only thought through, and not built. A learner could hold back entries that prune beyond its mark, but then it could never report the later time that the mark needs, and a snapshot has no such entries. So each replica would have to keep its old state beside the new one until all have theirs, and read from either. That needs room for two copies, which catching up was built to do without.

**Tests.** `a_region_that_is_cut_off_again_while_it_catches_up_goes_on_listing` is expected to fail.
