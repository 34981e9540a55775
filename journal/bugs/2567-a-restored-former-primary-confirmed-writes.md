# 2567: a former primary that was restored from before the move confirmed writes

**Found by.** A tester of the change of primary.

**Showed.** The primary was moved to west. East's metadata machines came back from older images, in a cut, with their storage nodes still down. A `put` there exited with 0, and the cluster never got the file.

**Cause.** Only the metadata nodes stored the epoch, and they asked nobody whether it had ended.

**Fix.** With three regions the [lease](2111-the-old-primary-confirmed-writes-after-a-promotion.md) ends this, since no node of a later epoch renews it. With two, a process confirms no write until it has once heard that its epoch goes on: from the other region, from a neighbour that has heard it, or from half of its region's storage nodes. Those already keep their region's tide mark, and only a region that is not the primary has one. So a mark from after the epoch began shows that it has ended.

**Options that lost.** Storing the epoch on the storage disks says the same more plainly, but changes their format, and so would wait for `finalize`. Asking only the other region would stop a sound primary that reboots in a cut. Neither was built.

**Cost.** With two regions, a set that restarts whole while the other region and most storage nodes are away refuses writes until one of those is back, or `admin go-alone` is run. That breaks O4, and is [3120](3120-a-primary-of-two-regions-waits-for-a-witness.md). A storage node stores the mark every 5 s, so if half of them have not run for that long since the move, they still cannot tell. Nor can a region without storage nodes. That belongs to what is left of [1813](1813-voters-from-images-served-the-old-tree.md).

**Test.** `a_power_cut_of_all_voters_needs_no_witness` had a set of two regions take a write in just this state, which no node can tell from the bug's. That is now the expected failure of 3120. `a_former_primary_that_is_restored_from_before_the_move_confirms_no_write`, with `a_primary_of_two_regions_that_reboots_in_a_cut_goes_on` for the cost. `tests/regressions/regions/2567-old-primary-restored-from-before-a-move-confirms-writes.py`.
