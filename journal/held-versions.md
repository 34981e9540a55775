# Keeping a version until its replacement is in two regions

Reasoning and simulation, not measurement.

## The problem

A file's bytes are copied to other regions after its save. A region that replaced a file and then lost its storage left a
name whose bytes existed nowhere, and `retention` later purged the good version in every region. The lost file's copy
chore also stayed at the head of its queue, so `sync --contents` failed for everybody. An audit reported both from real
processes, and `keeper/replacements.rs` reproduces them.

## Options

- **Stop pruning at the first such version.** History is pruned in order of time, so one lost file would keep a whole
  shard's space for good.
- **Have the replacement's record point at the old file,** and purge that when the copy is done. A rename over a name would
  then have to write to the replacement's home, which makes it a transaction of one more shard.
- **Take the version out of the order of time.** Chosen. The ended version notes its replacement's id,
  which costs no other shard anything. At the end of its retention it moves to a table of held versions, and the shard's
  leader asks the home of that id. It knows, because a copy chore exists for just as long as a region lacks the file.

Every replaced version is held for a moment, even if the answer is on the same shard. One path
seemed worth two more row operations.

An id does not change when its file moves. A chain needs no special case: a version waits until its replacement is in two
regions *or is purged*, and the replacement is held in its turn. The table is read newest first, so one pass releases a
whole chain. A restore can overtake a release, so applying the release checks the chain again.

`restore` brings back only the last version, which in a chain may be lost too. Hence `restore --at`.

## A replacement that grows

At first a version waited only for what its replacement held when that took the name. But `{ a; b; } > f` and every log save a
short first part, which is safe at once, and append the rest. So the leader waits for all that was appended within the old version's retention.
Waiting for the whole tail was rejected: a log that grows faster than copies are confirmed would be read again every two seconds for good.

The old version must then find a tail that did not exist when it was replaced.

| Option | Why not |
|---|---|
| The first append notes its tail in the replaced version. Built first. | It searched the name's history, through at most 16 changes of attributes, and found nothing once the file had been moved. |
| A file gets an empty tail when it replaces another. | Every such entry grows by 25 bytes, and a rename would change a file's version. |
| Derive the tail's id from the file's. | [Two inline files can have one id](versions-and-tails.md#growing). |
| **Keep a tail at its file's home, with a row from the file's id to it.** | Chosen. An id and its home never change, so neither moves nor attributes matter. |

It costs two small rows for each file that grows, and a second question for each batch of held versions. A file that is moved to another shard
*before* its first append now takes a transaction for each append, as one that is moved after it always did. A veiled id shows its home, for those who may only write.

## A lost append

An append that was lost with its region left the file unreadable from there on. Its earlier bytes stayed, but their length was only in the history.

We first meant to hold the version before each append, like a replaced one. But a log would then hold and release a version at every save, and after a move
that version is under a name that the user may not know. The tail already has a row for each length, so **each row now has the time of its append**, which costs 8 bytes.
`restore --at` finds the length by binary search and copies that much. Nothing is held or released, and it works for as long as the file is kept.
If it brings back a replaced version, it cuts that back to the date too.

## Where it meets the grace

With two regions and one of them [away](absent-regions.md), every new replacement is in one region only, so replaced
versions keep their room beyond `region_grace`. Releasing them was considered. But the primary could then lose its storage
and purge the old version, which the absent region would erase on its return. Room can be had by removing the file or by
retiring the region, and a lost file cannot be had back. `status` says so.

## Lost files

A storage node marks a copy as lost only when the nodes of every region have *answered* that they lack the blocks. A region
that is silent may return, so `sync --contents` still waits for its files, and fails at its timeout. The mark erases nothing,
and the copy is still retried.

`sync --contents PATH` asks the same homes the same question about each file below the path. It also waits for a second
region's tide mark, since names and tiny files travel in the logs.

## Not solved

- Nothing tells a user when the lost append was made. `restore --at` with too late a date changes nothing.
