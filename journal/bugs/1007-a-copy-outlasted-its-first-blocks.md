# 1007: a span counted as copied though its first blocks were lost before the last arrived

**Showed.** In the simulator, a span's blocks took seconds to reach some of its disks. The others came back meanwhile from snapshots that lacked their last moment. `sync --contents` then returned 0, with blocks missing.

**Cause.** The restarted disks compared themselves with peers that had kept running, but had no block yet. So nothing was restored, and no volume was audited. The courier still counted the earlier acknowledgements.

**Fix.** A courier asks all disks once more before it says that a span is whole, and so does the node that brings back a lost span. An audit now asks the disks itself, and goes to the courier only if one lacks its block.

**Test.** `and_if_the_other_disks_get_their_blocks_only_afterwards`. For a lost span, `a_lost_span_whose_first_blocks_are_lost_again_is_fetched_again`, which the later fix of [1055](1055-a-lost-span-was-lost-again.md) is also meant to cover.

**Cost.** One more `ConfirmBlock` for each block that is copied, within the region: three calls to a disk in place of two. That has not been timed.
