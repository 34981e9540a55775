# No last copy is erased, and no lost span stops a repair

## The problem

Both of these were reported from real processes at `62114e1`, and the simulator reproduced both before any change.

- Storage nodes booted with empty mount points, which were enrolled as new disks. After `repair_grace` those were listed in the
  real disks' places. When the real disks were mounted again they had lost their places, and erased everything.
- One file with a bad span in every volume stopped all repair. In the simulator, 102 volumes were still degraded 120 s after one node died.

They had one cause. Losing a place allowed erasing, so a successor could be listed only if it was complete. Repair then had to
guess between waiting for ever and giving data up, and did each in the wrong case.

## What was chosen

**Losing a place allows nothing.** A block in a lost place, a *stray*, goes when every disk of the site holds its block of the span,
the stray's replacement has been read and is sound, and the registry's log confirms that this is still the site. Otherwise the disk gives
the stray to the place's new disk. So listing a successor destroys nothing, and repair may go on past a span that it cannot read.

**What repair skips is logged first.** The registry keeps each region's lost spans, up to 4,096. A list in a node's memory would be gone after a
restart, and `status` would say OK until the next scrub. One node of the region tries the lost spans again until they are back or purged.

**A volume that lost more disks than it has parity is suspect** until it has been compared with the records of all files. Repair goes by what
the surviving disks list, so a small file whose three copies are all gone leaves it no trace. The other option was to have an operator
clear the flag after `check`. The audit needs nobody, and its count is the true one: a test compares it with the files that cannot be read.
It reads every record through one node. That is for a disaster only, and has not been timed on a large cluster.

**The registry decides whether an empty disk is taken.** It enrols a disk that it has known before, the first disks of a node, and what an operator
accepts. The other option was a separate command that formats disks, as Kafka and TigerBeetle have. That is simpler, and writes nothing under a mount point. But
a first start would need it too, and `status` could not tell a forgotten mount from a dead disk.

## Every path that erases or overwrites a block

| Path | What it rests on |
|---|---|
| an erase chore | the logged purge |
| the sweep, leftovers, and the scrub's comparison with records | a logged fence, or a record that names another span |
| strays | the above, or the span seen whole. **Was: the place being lost** |
| mending a damaged block | the span decoded and matching its digest |
| `admin drain` and `remove` | they now also wait for strays that could not be handed back |
| emptying a sparse segment | the blocks are synced in their new segment first |
| a boot's tidying of segments | it frees only bytes that no sound slot names. A block whose slot has rotted was lost to that disk already |
| a disk mounted over a running node's empty one | **was: the node went by path, and truncated the real disk's first segment.** It now holds its directory open |

## What the simulator found in the change

Three nodes got empty disks, the operator accepted them, and 30 s later put the real ones back. A file was lost although nothing had been erased wrongly. Rebalancing
had moved three of its blocks from healthy disks to the three new ones, which then vanished together. So a disk that comes while another of its node is
missing is on probation for three days, and rebalancing puts no site on more such disks than it has parity.

## The test that failed once

`files_outlive_four_of_eight_nodes_if_there_is_time_for_repair` kills two nodes, waits until `status` shows degraded volumes and then none, and kills
two more. Each replica of the registry misses a node on its own tick, and each `status` may ask another replica. With the old binary, in 1 of 90 fresh clusters
`status` showed 255 degraded volumes 1.87 s after the kill and none at 1.93 s, with repair not due for 2 s more. The test then destroys four nodes at once, and files are truly lost.
That the failing client was the writer meant nothing: it is merely the first to read. 40 kills in one long-lived cluster never showed it.

An operator's script would be misled in the same way, so the test is unchanged. `status` and `admin wait-healthy` now ask the storage nodes themselves, and the registry counts
what they did not find as lost.

## Limits

- Files that are *written* onto three or more accepted disks are lost if those are all thrown away. Adding them back beside the real ones recovers them.
- A stray of a young file without a record is kept for `abandon_after`, and handed back if its place lacks it, since a purged file cannot be told from an open one.
- Any writer can turn `status` to FAILING, by saving a file without its blocks, until that file is purged. The file is indeed unreadable.
