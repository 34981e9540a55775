# Disks that come back older than they were, or in other machines

## The problem

An audit on real processes found both, and the simulator reproduced both before any change (`returning_disks.rs`).

- All six disks of a region were put back from a backup. `status` said OK while 8 of 10 newer files were unreadable. A disk that boots compares itself
  with its peers, and these agreed with each other.
- Eight nodes each got their neighbour's disk, and all stayed silent for good. A moved disk was enrolled only once it was forgotten, and it was forgotten only
  after a repair, which had no disks to go to.

## Generations

A disk keeps a durable counter, its *generation*. It advances at each start, and after each heartbeat period in which the disk acknowledged a block. That
is one rename and one sync of a directory, twice a second at most, and no writer waits for it. Every replica of the registry remembers the highest that it has heard.
A disk that is below that has been rolled back, and stays below until it is filled, so a crash in between forgets nothing.

A rolled-back disk is no witness of what a volume holds. A volume with fewer witnesses than data blocks is suspect, as it already was after lost disks,
and the audit of [last-copies](last-copies.md) fetches or counts what it lacks. So a power cut sets off no audit of all records, and nor do two old disks.

| Other option (reasoned about, not built) | Why not |
|---|---|
| audit whenever more disks than the parity boot together | every power cut would read all records |
| count only starts | it misses every snapshot of a running machine |
| log every advance | 156,000 a second with 78,000 disks |
| let the registry judge from heartbeats | a late heartbeat looks like a rollback, and an old copy that goes on counting catches up. So the node asks first, and advances only then |

The leader logs a generation when a disk has started or fallen silent, since disks are copied and put back around a stop. Between those it logs at most 8 a second
in all: by arithmetic, each busy disk of 78,000 once in 2.7 hours. The log matters only when every replica that heard the heartbeats has been restarted.

## Moved disks

A disk that is silent on its node and is heard from another of the region keeps its id and its places, under a new epoch. The old rule refused it because a machine
might then hold two blocks of a span, but to refuse a block is worse than to have it in the wrong machine. Such a volume now counts as degraded,
takes no new files, and has one of the two disks relieved. A disk is compared with its generation only once the registry has it in that machine. Otherwise an old
copy in a new machine would find that it has no places to check, and pass.

## Measured

On real processes, on one busy machine: with all six disks put back, `status` said FAILING when first asked, and then counted 8 lost spans for the 8 unreadable
files. It said OK 5 s after the newer disks had returned. Eight disks in their neighbours' machines served every file after 3 s. What the renames cost a busy hard disk has not been measured.

## What the tests found besides

- `admin drain` said that a returning disk could be switched off while it held the only reachable copy of a file. In its first second a disk had not looked
  at its strays, and reported that it owed none. It now reports that it does not know.
- By reading: an audit could clear a volume that was reported again in the same epoch, which two rollbacks can cause. Reports are now counted.

## Limits

- A generation reaches the registry up to two heartbeat periods after a write, and its log later still. A copy that is younger than that passes for a disk
  that was merely restarted, and [is found out another way](bugs/122-disks-rolled-back-a-moment.md).
- The simulator cannot resume a process from a snapshot of its memory, so that path is untested. The node compares every 5 s, and before each advance.
- A disk that is carried to another region is still enrolled only once it has been forgotten.
