# Nobody waits for the disk with a group locked

## The problem

Every headline figure was of a young cluster with all its rows in memory. One node with over a million files, 2,500 removals and purges a second,
and 100 µs for each read of its store, took 91 to 116 ms for the slowest 1% of `stat`s *that were cached*. Beside cold `stat`s they took 4.8.

- Applying held the group's lock while it read the disk, for up to 1,024 purges in one entry.
- A mean of the store's recent reads guessed whether the driver could apply. A purge makes one slow read among several quick ones, so 42% of the purges' reads were on the driver.
- All shards pruned at the same moment, every 2 s.
- The driver waited for the lock in order to flush, so one slow reader stopped every group.
- A learner applied only what it had synced, while its two peers moved the tide mark on. Two stalls of 100 ms of its disk turned away 518 reads.

The limit is that a read of cached rows waits for no disk at all: 3.6 ms on that machine.

## The options

| Slowest 1% of cached `stat`s, in a prototype | ms |
|---|---|
| As it was | 120, 148 |
| Each shard prunes at its own moment | 49, 65 |
| An entry's rows are read before it is applied | 40, 121, 150 |
| **Both** | **6.2, 6.6** |

So each command is *rehearsed*: it reads what it will need from memory alone, and collects the misses. After a miss the group's entries go to a thread of their own,
which fetches with no lock held. The miss decides, and the mean is gone. Pruning is spread out, with 32 versions in an entry. The driver puts a flush off if the lock is taken.

A rehearsal is a second description of what a command reads, and can fall behind the first. So the namespace's model test fails if a common command reads a row that its rehearsal did not.
Two ways to need no second description were rejected unbuilt. Applying and rolling back must also undo what the machines keep in memory. And reading ahead under the shared lock still makes
the next writer wait, and all readers behind it.

## A learner applies before its sync

In a prototype that took the 518 refused reads to 0. But the prototype also *reported* the unsynced time, so a power cut of the region could have taken back what a reader had seen.
Now the safe time, the acknowledgements, the flushes and what `promote` compares go by the synced log. Readers are shown no later time than that or the tide mark, which most of the region has synced.

That cap is in one place, the time that a group shows. A check in each path that reads would have been forgotten by the next such path.
The simulator's `stalled_learners` cuts the region's power during a stall. Its first planted bug counted unsynced entries but not unsynced seals, which move the safe time too.

## What it costs

Our first version made applying dearer: 34.9 µs a write on a learner, of which cold batches took 12.2, on a cluster that fitted in memory. A flush dropped a directory's and an account's rows
from memory, so the next write to them missed. And a cold command was decoded four times. Now rewritten rows stay cached, and it is decoded once.

**It is still dearer than before.** One profile of each program, in turn, with only writes, about 3,150 a second. The machine was so busy that both fell seconds behind.

| µs a write | f1cd14a7 | With this and [the savings in applying](applying-again.md) |
|---|---|---|
| Applying, on a learner; on a voter | 25.1; 25.4 | 30.6; 30.6 |
| Of that, rehearsing | | 7.0; 9.0 |
| Of that, in cold batches, on a learner | | 8.8 |
| The rest of the driver | 12.5; 16.2 | 12.6; 21.4 |

A rehearsal takes the processor's cache misses that applying took before, so not all of its time is extra. The next step is to find which rows a young cluster still misses, and to hand the rehearsal's rows to the command.

A rehearsal should not decode what it only needs to have in memory. One did, for each name in a prepare, and [the `chmod -R` of 2409](bugs/2409-long-votes-locked-a-shard-for-good.md) timed out on a busy machine.
Side by side, its three passes took 11.8 CPU-seconds with f1cd14a7, 17.4 with that decoding, and 13.1 without.

## What it gains

`scripts/bench-crowd --aged --scale 0.05 --retention 6 --regions 1 --clients 1000 --rates 10000 --writes 5 --seconds 8`, on four server cores of a busy machine, two runs each in turn.
The files had no lengths of their own, which the older program cannot give them. The two programs differ in other changes too.

| | f1cd14a7 | acfb147d |
|---|---|---|
| `stat`, median, ms | 6.8, 6.9 | 6.7, 8.3 |
| `stat`, slowest 1%, ms | 38, 44 | 30, 35 |
| `remove`, median, ms | 9.6, 9.0 | 13.7, 14.2 |
| Bounds missed, of 11 | 7, 8 | 7, 8 |

**That does not show the prototype's gain.** The cores were over 90% busy, most reads were themselves cold, and a call took 5.5 requests with either program. We have not found out why it takes so many.
A cold write is slower than it was, probably because it now changes threads and fetches in rounds.

## What stands in the way

- The aged crowd must be measured with cores to spare. Its 5.5 requests a call were [the preload's fault](cold-reads.md).
- **One guess is left.** A lightly loaded node still [syncs on its one thread](one-thread-when-enough.md) while its disk has been quick, and a stall then holds its tasks up for 40 ms.
  Without that, a lone client on tmpfs made 1,074, 675 and 1,364 creates a second, against 1,083, 990 and 1,445 in the same turns on a busy machine. We kept it until a quiet machine has shown the price.
  To remove it, call `blocking` in place of `blocking_timed` in the driver and for the tide mark.
- Rare commands are not rehearsed in full: links, restores, quotas and releases of held files. Nor is a reader's scan of old history. They can still read the disk under the lock.
- So can some background readers, freezing a snapshot, and loading a machine from one that has arrived.
- A reader that keeps a cursor cannot simply be run again after a miss, so only readers without one are rehearsed.

Commit c67da9af removes the last guess about quick disks, which lets a metadata node sync on the thread that runs its tasks. It is in the history and not in the code: a lone create was 1, 6 and 32% slower with it, in three noisy pairs of runs.
