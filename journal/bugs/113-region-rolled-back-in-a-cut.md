# 113: a region that rebooted from old disks in a cut showed an older tree

**Showed.** `region-rebooted-from-old-disks-in-a-cut-shows-an-older-tree.py`: west denied a file that had been saved there.

**Cause.** After two seconds without the primary, the disks of a whole set were trusted, since nothing else knew the tide mark.

**Fix.** Storage nodes ask for the mark once a second anyway. They now keep the highest, and send it with their heartbeats. Metadata nodes that have no mark do not trust disks that are behind it, and say "retry" until the primary is back or an operator vouches.

**Not covered.** Writes of the last second or so before the reboot, and a region whose storage nodes have all restarted too, or that has none. Their memory is not stored.

**Test.** The script.

**Cost.** A time in each heartbeat and each report of the mark.
