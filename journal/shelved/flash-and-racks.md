# Flash and racks

**Verdict.** Racks are to be ported with changes. Tiering is to be rebuilt once it can be measured: it writes every lasting byte twice, the second time by repair's slow path.

What follows describes commit `c15dc10`, not today's code.

## The problem

Disks were all alike, and a machine was the largest thing that could fail. The user has flash and spinning disks, in racks. Nothing here was
timed: the choices are reasoned, and the tests check behaviour.

## Racks

A site may have as many disks in one rack as it has parity. Spreading further would add margin, but with racks of unequal size it fills the small ones first.
Placing, repair, draining and rebalancing share one test of whether a disk fits. Repair and draining break the rule if they must, since a block in the wrong rack is better
than none. Such a site is *exposed*: `status` counts it, writers avoid it, and it is moved once it can be. Where racks are too few the rule is not applied at all.

4+2 needs three racks and 10+4 needs four. So sixteen machines in three racks get 4+2, at 1.5 bytes a byte in place of 1.4.

## Flash

A span names its volume for good. These were the ways to take a file off the flash:

| | |
|---|---|
| Write it again, and give the file another layout | each file costs log entries and a second copy to every region, and the rule that a version never changes would go |
| Each node keeps new blocks on its own flash | every node needs flash, and one flash disk's death costs all of its node's disks their newest blocks |
| A second site for each volume, which is emptied into the first | readers, repair and copying would all have to know of both |
| Move the whole volume, as a drain does | chosen: it adds no way to move or erase a block |

When volumes take three quarters of a region's flash, the largest is demoted: coded ones first, then those of small files. Nothing moves by age alone, so flash that is large enough keeps everything.
Volumes for `flash` directories go only at 90%.

Demoting alone would add a volume for each terabyte that ever passed through: 600,000 a year at 20 GB/s. So heartbeats tell the sizes of these volumes, a few at a time, and one that has
shrunk to a quarter is promoted again. The same sizes say how full the flash will be once moves have ended. The disks' own figures lag by a move and an erasure, and would demote far too much.

A directory's placement is an extended attribute, copied when a directory is made. Looking for the nearest ancestor that has one would follow moves too, but a mount
writes by a directory's id and does not know its ancestors. A writer asks for the attribute only where there is a tier of flash, once in five seconds for each directory.

## Limits

- The newest files of a demoted volume leave with its oldest. Nothing comes back to flash because it is read.
- A writer that has met full flash stays on spinning disks for up to 30 s.
- A file that is written in a region without flash is on spinning disks in every region.
- Any user who may write to a directory can set it to `flash`.
- Large files use flash only if as many machines have some as the code is wide. And if fewer than that have spinning disks, large files take flash for good.
