# 113: a region that rebooted from old disks in a cut showed an older tree

**Showed.** `113-region-rebooted-from-old-disks-in-a-cut-shows-an-older-tree.py`: west denied a file that had been saved there.

**Cause.** After two seconds without the primary, the disks of a whole set were trusted, since nothing else knew the tide mark.

**Fix.** Storage nodes ask for the mark once a second anyway. They now keep the highest, and send it with their heartbeats. Metadata nodes that have no mark do not trust disks that are behind it, and say "retry" until the primary is back or an operator vouches.

**A gap, found later.** Storage nodes forgot the mark when they restarted too, as after a power cut of the region. They now store it once a second, on one disk. A metadata node without a mark asks them, and goes by the disks only once half have answered.
So such a region says "retry" until those are up ([885](885-a-reboot-waits-for-storage-nodes.md)).

**Not covered.** Writes of the last second or two before the reboot were not, until [881](881-the-last-second-of-a-region.md). Nor is a region whose storage nodes are absent or down: [886](886-a-rollback-without-witnesses.md).

**Test.** The script, and `storage_nodes_remember_the_tide_mark_through_a_power_cut`.

**Cost.** A time in each heartbeat and each report of the mark. One sync a second on each storage node outside the primary.
