# 935: repair can stick in a full cluster of small disks (open)

**Showed.** In the audit, against O8. Eight nodes with a disk of 16 MiB each were filled, and one disk was replaced by an empty one. One volume stayed short of a disk for as long as we watched, four minutes.
That happened in 3 of about 55 replacements, and in none of 24 with disks of 128 MiB. Nothing is lost, and `status` tells of it, but that volume outlasts one failure less.

**Cause**, from reading. A successor is chosen among the disks that have any room, since the registry does not know a volume's size. While a rebuild is stalled on a disk that is too full, `shed` and `rebalance`
fill the new disk with moves that could wait. The 5% that is kept for repair ends up spread over all disks, so a volume whose share of a disk is larger fits on none of the machines that may take it.
A disk is in about 80 volumes, so this takes disks that hold only a few dozen of their largest blocks.

**Not tried.** Those moves could wait while a rebuild is under way. But they are also what makes room for a rebuild when the new disk is on a machine that the volume already has.

**Test.** `repair-sticks-in-a-full-cluster-of-small-disks.py`, which is expected to fail. It shows in about one run of three. The audit's tag is `repair-sticks-in-a-full-cluster`.
