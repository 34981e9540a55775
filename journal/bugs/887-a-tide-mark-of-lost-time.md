# 887: after a restore, a cut-off region that rebooted took its own disks for old

**Showed.** In the simulator, the primary is restored from a backup while the west is down, so the cluster's time goes back. The west's metadata nodes are rebuilt. Later it is cut off and they reboot. They answered no read without `vouch`.

**Cause.** The west's storage nodes still testified to the tide mark from before the restore, on their disks and in their heartbeats. That lasted for as long as the time that was given up.

**Fix.** A heartbeat has the last mark that was heard, and not the highest. Every 10 s a storage node compares its stored mark with the region's (`keeper/tide.rs`). If most of a set *have* a mark, and the highest is over 5 s behind, it lowers its own to 5 s beyond that.
The marks of a majority cover every write that the region has answered, so nothing is forgotten that [881](881-the-last-second-of-a-region.md) needs. Nodes that wait on old disks have no mark, and so cause no forgetting.

**Test.** `storage_nodes_forget_a_tide_mark_that_a_restored_primary_has_given_up`, and `and_however_long_the_region_waits_on_its_old_disks`, which fails if nodes without a mark are counted.

**Cost.** Outside the primary, two small reads of each storage disk every 10 s. The old wait remains for up to 15 s after the rebuilt region has a mark.
