# 608: the only blocks of a diverged region's file were erased

**Cause.** A file that the restored primary had forgotten looked abandoned there, and was fenced and erased after `abandon_after`. If the diverged region had not copied it yet, it listed a file that nobody had.

**Fix.** Each envelope says whether its sender has a diverged replica. A node that knows of one fences nothing, and without a fence no unrecorded block is erased.

**Not covered.** The primary must have heard from a diverged node since it started. It cannot wait for a region that is away, which may never return.

**Test.** `the_only_blocks_of_a_file_that_a_diverged_region_lists_are_not_taken_for_abandoned`, in the simulator.

**Cost.** While any node is diverged, the blocks of abandoned files keep their room.
