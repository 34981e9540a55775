# 6204: checks keep disks that have one turn busy

**Open.** Found by the simulator's seeds with tiny pools, on seed 11000000068, once the clients' new timeouts had drawn them anew. It has not been tried on real processes.

**Shows.** Sixteen storage nodes have one disk each, which takes 1 to 40 ms. Two get empty disks, and those then fill for a moment. Two minutes after the last fault, one disk's turns have not been seen whole for 90 s.
All that time the region makes about 300 `EnforceEpoch` and 350 `ListBlocks` calls a second, spread evenly over its disks, and writes next to no block.

**Cause.** Not known. Those are the calls of the check of a place, which asks every disk of its site. Either the checks are finite and slow with one turn, or they time out and are repeated for ever. Three scrubs logged that a disk is failing, which speaks for timeouts.

**Left to try.** Let the seed run on, and count the checks of each place.

**Test.** `disks_with_one_turn_come_to_rest_after_two_are_replaced` in `simulated/seeds.rs` is that seed, unchanged, and is expected to fail. The other 99 seeds must still pass.
