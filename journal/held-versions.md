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
- **Take the version out of the order of time.** Chosen. The ended version notes the ids of its replacement's records,
  which costs no other shard anything. At the end of its retention it moves to a table of held versions, and the shard's
  leader asks the homes of those records. They know, because a copy chore exists for just as long as a region lacks the file.

Every replaced version with a stored replacement is held for a moment, even if the answer is on the same shard. One path
seemed worth two more row operations.

An id does not change when its file moves. A chain needs no special case: a version waits until its replacement is in two
regions *or is purged*, and the replacement is held in its turn. The table is read newest first, so one pass releases a
whole chain. A restore can overtake a release, so applying the release checks the chain again.

`restore` brings back only the last version, which in a chain may be lost too. Hence `restore --at`.

## A replacement that grows

At first a version waited only for what its replacement held when that took the name. But `{ a; b; } > f` and every log save a
short first part, which is safe at once, and append the rest. So the first append notes its tail in the replaced version, which
costs one more row for each file that grows. The leader then waits for all that was appended within the old version's retention.
Waiting for the whole tail was rejected: a log that grows faster than copies are confirmed would be read again every two seconds for good.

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

- A held version whose directory has been removed, longer ago than `retention`, keeps its blocks but has no path to restore it by.
- The length that a file had before an append is not held, though its bytes are. `restore --at` undoes a lost append only within `retention`.
- A replacement's tail is not waited for if the file was moved away before its first append.
