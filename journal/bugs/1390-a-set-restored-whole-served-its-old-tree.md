# 1390: a set that was restored from images served its old tree, though the storage nodes could have known

**Showed.** In a cluster of one region, the data and the marks of all three voters were put back from copies. A saved file was then "not found", and `status` said OK.
The first release says "retry" there, and `status` names the storage nodes that know better.

**Cause.** The storage nodes' testimony for voters was deleted with suspension, in the belief that the [durable mark](../durable-mark.md) covered it. An image of a whole machine has a mark that fits its data.
The scenarios that would have failed were changed to put back the data alone.

**Fix.** The primary's metadata nodes again tell its storage nodes how far the groups have come: after a change of members, after a leap, and every five minutes. At a start they ask those in reach.
No write waits for that, and no number of answers is needed, so a reboot still does not wait for storage nodes ([885](885-a-reboot-waits-for-storage-nodes.md)).

**Test.** `1390-only-region-restored-whole-serves-its-old-tree.py`, `a_set_of_the_only_region_that_is_restored_whole_waits_if_a_storage_node_knows_better`, and the scenarios in `reboots.rs` and `restored_primary.rs`, which restore whole machines again.

**Cost.** A sync of each disk for each metadata node every five minutes, as in the first release. A rollback of a whole set by less than that can still go unnoticed.
