# 886: a cut-off region that is rolled back shows an older tree if its storage nodes missed the writes

This is what is left of [113](113-region-rolled-back-in-a-cut.md) and [881](881-the-last-second-of-a-region.md).

**Showed.** In the simulator, the west has no storage nodes, or they are down. It saves a directory and is cut off. All its metadata nodes reboot with disks from before the save, and the storage nodes start. The directory is denied until the primary is back.
One storage node that is in reach and has heard of the write is enough to prevent it, and one that returns hears within two seconds.

**Why no fix is possible.** Let the storage nodes lose power at a moment *t*, and compare two runs.

1. The metadata nodes answer a write after *t*. Then the region is cut off, and they reboot with their disks of *t*.
2. The whole region loses power at *t*, and is cut off when it returns.

Every machine in the region starts with the same disk in both runs, and hears only the others. So they answer alike. In the second run they must read (P5), and can only show the tree of *t*. The first run can be ruled out only by not answering that write.
But then a region with all its metadata nodes running would take no write because storage nodes are down, and one without any would never write. That withdraws P6 for a common fault, to guard against four rare ones at once.

The same holds if the storage nodes that were told are rolled back too, or have all been replaced by nodes that were down since.

## The fix

The proof above assumes that everything a machine has stored goes back with its data disk. Each node now syncs the tide mark on a second device before it counts toward an answer
([marks-in-other-regions.md](../marks-in-other-regions.md)). In the first run the marks are then ahead of the disks, and the region says "retry". In the second they agree, and it reads.
The proof still holds for most of a set restored from images of whole machines, with no storage node in reach that knows better.

**Tests.** `a_region_without_storage_nodes_notices_a_rollback` and `so_does_one_whose_storage_nodes_were_down_since_the_write` in `simulated/cut_off_regions.rs`, which were expected to fail until now.
