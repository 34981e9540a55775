# 822: a region that is cut off again while it catches up says "retry" for what changed in its absence

This is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

**Showed.** In the simulator: west is away beyond `region_grace`, one of its two sets catches up, and it is cut off again. It no longer lists directories that it listed all through the first cut. This is what [519](519-second-cut.md) left.

**Cause.** One set has only the old cut, and the other no longer has it. So no time is left at which the region can show those directories together with the rest.

**No fix is possible for every region.** Take a region that is away beyond the grace, while every shard changes and the primary's logs move on.

1. The primary has pruned the history of the region's old cut, as it must: no region holds the others hostage. So a new snapshot of a shard cannot show the old cut, and its old state cannot show any later one.
2. A node whose disk is over half full must catch up ([523](523-a-disk-over-half-full.md)). So it gives up the old state of some shard before it has the new state of another.
3. If the link fails at that moment, the region has only the old cut of one shard and only new times of another. To list both would show a file that was moved between them in two directories or in none, which P7 forbids.

So one of them must say "retry", and a wrong answer is worse. A region with room for two stores could keep its old cut until all its sets had caught up. That was not built: the tide mark would have to know, for each shard,
the times that it cannot serve, and jump over them in all sets at once. What could be mended is what has *not* changed: see the end of 519.

**Test.** `absent_regions::a_region_that_is_cut_off_again_while_it_catches_up_says_retry_for_what_had_changed`, which requires what does happen.

**Cost.** No answer is wrong, and the region recovers when the link does.
