# 935: repair could stick in a full cluster of small disks

**Showed.** In the audit, against O8. Eight nodes with a disk of 16 MiB each were filled, and one disk was replaced by an empty one. One volume stayed short of a disk for as long as we watched, four minutes.
That happened in 3 of about 55 replacements, and in none of 24 with disks of 128 MiB. Nothing was lost, and `status` told of it, but that volume outlasted one failure less.

**Cause.** A successor is chosen among the disks that have any room, since the registry does not know a volume's size. While a rebuild was stalled on a disk that was too full, or the grace period had not ended,
`shed` and `rebalance` filled the new disk with moves that could wait. The 5% that is kept for repair ended up spread over all disks, so a volume whose share of a disk was larger fitted on none of the machines that might take it.

**Fix.** In a region with a disk over 90% full, the registry reserves, for each volume with a missing disk, the emptiest disk that could take that place. A reserved disk takes rebuilds and drains, but no move that can wait.
So a disk that replaces a dead one of its size still has room for what that one held. Not all such moves wait, since they are what makes room for a rebuild when the new disk is on a machine that the volume already has.

**Tests.** Two in `registry/tests/mod.rs`, which fail without the fix: `a_disk_that_replaces_a_dead_one_in_a_full_region_keeps_its_room_for_the_repair`, in which volumes have sizes, and
`crowded_disks_shed_to_a_new_one_only_once_the_repair_is_over`. They replace a script that showed the bug in one run of three. The audit still replaces a disk of a full cluster on real processes.
With that script's workload, 1 of 25 replacements stuck before the fix and none of 48 after it, which alone would prove little. The slowest took 103 s, of which 20 s were grace.

**Cost.** In a crowded region, the emptiest disks relieve the full ones only after a missing disk has returned or been rebuilt, which includes the grace period. No format changes.

**Limits.** A rebuild may still try full disks first, for 30 s each. And repair still needs room: if no disk is replaced or added, a volume that fits on no machine that may take it waits for one.
