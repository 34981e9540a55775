# 608: the only blocks of a diverged region's file were erased

**Cause.** A file that the restored primary had forgotten looked abandoned there, and was fenced and erased after `abandon_after`. If the diverged region had not copied it yet, it listed a file that nobody had.

**Fix.** Each envelope says whether its sender has a diverged replica. A node that knows of one fences nothing, and without a fence no unrecorded block is erased.

**A gap, found later.** The primary had to have heard from a diverged node since it started. Now it stores which nodes have diverged. And a shard that has leapt fences nothing until every region's tide mark has passed the time of that leap, since a region
that is away may have diverged unheard. A sweep asks again about the files that were not fenced, which it used to leave to the scrub.

**A second gap.** The tide mark was no proof, since it can be from the lost time. If only a node that lacked the lost entries returned, its mark was past the leap, nobody had diverged, and the blocks were erased. So it was for a moment at any return.
Now a shard that has leapt fences nothing until most of its replicas in every region have applied an entry of the new term (`metadata/divergence.rs`). A replica with lost entries never does, and a region lists only what most of its replicas had. Each voter stores that.

**Test.** `the_only_blocks_of_a_file_that_a_diverged_region_lists_are_not_taken_for_abandoned` and the three after it, in the simulator.

**Cost.** While any node is diverged, the blocks of abandoned files keep their room. So they do while a region stays away across a reboot of most of the primary's voters, until it returns or is retired. A voter that has a new disk waits for such a region too, if there has ever been a leap. One more row in a voter's store.
