# Telling a lost file from one that was never written

**Verdict.** Dropped. A node looks for a user's blocks before it takes the save instead.

What follows describes commit `c15dc10`, not today's code.

## The problem

A shard saves any layout that a writer sends. A user who saved one without its blocks, or with a wrong CRC, turned `status` to FAILING once a scrub, a repair or an audit met the
file. Other regions kept it in their backlogs for good. The simulator reproduced this (`bad_writers.rs`).

## The options

Only the last was built.

| | Why not |
|---|---|
| Blame the writer if disks that never failed lack the blocks | blocks that were deleted behind a node's back, or lost in [a disk's last second](../returning-disks.md), look the same |
| Confirm each file after its save, by a chore | it costs every publish a row and a call to each disk, and a loss before the confirmation is still in doubt |
| Refuse a save without proof from the disks | each shard would have to follow the table of volumes, and check a MAC for each block before it could answer |
| Keep that proof, and check it only when a span is missed | chosen |

## Receipts

A node gives a writer a MAC for each block that it stores in its right place, and the layout keeps their XOR: 8 bytes a file, and one SHA-256 for each block on a storage node. The registry draws the key.
A file without the right receipt is still copied and repaired as far as it can be. But if it cannot be read, that is no loss: `status` stays OK, no region waits for it, and `check` names it.

The MAC covers the region, and a node refuses a block that is not its own. Otherwise a writer could collect all receipts from one disk, or a few in each region.
So a node now takes writes only once it has heard from the registry, and the first write to a new volume may wait a quarter of a second for that.

A span whose CRC is wrong has true receipts, since no one disk can check that CRC. Repair used to take it for damage. It now goes by the digest if the CRC fails, and so keeps what the writer
stored. A reader of the whole span still gets an error.

## Limits

- A layout that names a volume which does not exist stays in other regions' backlogs until its file is purged.
- A storage node in the wrong hands has the key. It could report losses anyway.
