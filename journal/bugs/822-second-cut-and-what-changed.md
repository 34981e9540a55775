# 822: a region that is cut off again while it catches up says "retry" for what changed in its absence

**Showed.** In the simulator: west is away beyond `region_grace`, one of its two sets catches up, and it is cut off again. It no longer lists directories that it listed all through the first cut. This is what [519](519-second-cut.md) left.

**Cause.** One set has only the old cut, and the other no longer has it. So no time is left at which the region can show those directories together with the rest.

**Fix.** None, and none was tried in code. A learner would have to keep its old copy of each shard beside the new one until every set of its region had caught up, which takes twice the disk.

**Test.** `absent_regions::a_region_that_is_cut_off_again_while_it_catches_up_lists_what_had_changed`, which is expected to fail.

**Cost.** No answer is wrong, and the region recovers when the link does.
