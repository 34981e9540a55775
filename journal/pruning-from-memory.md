# Background work that reads the disk only for what it drops

## The problem

On a cluster that is larger than its memory, pruning made 19 to 27% of all reads of the disk, and 14 to 27 for each removed file.
Every 2 s a shard's leader asks whether anything is due, and each replica asks again to [rehearse](waiting-for-the-disk.md) a `Prune`. That is a scan of a dozen queues.
The store has no filter for a scan, so each read a block of every level, even where the queue had never had a row.

The limit is no read for a round in which nothing is due, and two for a removed file: its version and its record.

## The options

| | |
|---|---|
| A scan skips a table that has never had a row | A prototype took pruning's reads from 5,200 and 6,300 a second to 3,300 and 3,100. It does nothing for the busy queues, or for one that was once used. |
| Each queue's first due time, in the `Shard` | Not built. Every writer of a dozen tables would have to lower it, a settle can add an earlier row, and one that forgot would make replicas differ. |
| Storing `ENDED` and the outcomes as runs | Not built. It changes stored keys. And runs are evicted: with a `cache` of 49 MB, listings pushed out the seven queues that were runs already, for 4% of all reads. |
| **A window on each queue's head, in `kv`** | `State::scan_queue` gives the same rows as `scan`, so no machine can tell what a replica has in memory. |

A window is a run's front that begins anywhere, and is never evicted. Flushes keep it up to date, and it grows by 3 KB when less than that is left.
It is outside the `cache`: up to about 12 KB for a queue that has rows, of which a shard usually has three, and some 300 bytes for an empty one.

Counting reads by table then showed three more things.

- **A purge looked for its file's copy chores**, one read for each region, if the file was older than the process. A replica now finds each region's first chore when it loads a shard.
- **The [pass after a reboot of all voters](pacing-the-pass.md)** read a record and a note for each file with the shard locked. `Keep`, `Count` and `FindPurged` are now rehearsed.
  A rehearsal takes a row that it has yet to fetch for absent, and would go on to fetch all that a lost record needs. `Table::rehearse_absence` stops it there.
- **Nearly half of the scans that we took for listings were the [index's filler](flat-index.md).** With a tree larger than the index, a node filled 64 directories a second, and evicted most before their next read.
  A full index now takes a directory at its 16th miss in a row, not its second. It fills 9 a second and has *more* hits, 1,080 a second against 930, since the busy directories stay. No other number was tried.

## What each gains

    scripts/bench-crowd BINARY --cores 12-21 --regions 1 --writes 3 --clients 4000 --rates 10000 --aged --scale 0.25 --retention 10 --timeout 5s --seconds 25

One run each, without LTO, before the store had its own reader. The rest of the machine was busy, so the counts are worth more than the times.

| | Before | Windows | And the filler's 16 |
|---|---|---|---|
| Reads of the disk, a second | 12,842 | 10,665 | **9,280** |
| Metadata nodes, µs a call | 423 | 394 | 395 |
| % of their profile: fetching | 20.6 | 15.9 | not taken |
| Of that, directories' runs | 3.2 | 3.7 | 1.7 |
| Cold batches of applying | 10.8 | 6.6 | 6.2 |
| The leader's looks | 2.3 | 0.8 | 0.8 |
| The filler's decoding and encoding | not taken | 1.9 | 0.8 |
| `stat`, slowest 1%, ms | 52 | 14 | 14 |

The filler's gain in time is about 3% by the profile, which one run's total cannot show. The chores and the pass do not occur in this load. `tree/cold.rs` counts their reads: two for a purged file, where there were four, and none under the lock.

A node then read, for 3,300 calls a second: 1,800 rows of entries and of the coordinator's children, 540 directories' own rows, 410 blocks for listings, 135 absent names, and **about 100 for all applying and purging**, which is 0.25 for a write.
With a retention of 10 s most versions are still in the memtable when they are pruned. With a day's, each costs one read more.

Purges kept pace at 13,000 calls a second, with the store's own reader. They did not in a run without it at 20,000, in which the median call took a second: 239 of 256 marked files were left, though their removals may have failed too.

## Not built

- **Loading all of a directory's children when a path is cold at the coordinator.** By the counts that might save a sixth of the reads of a cold start. But the coordinator does not know how wide a directory is, and a wide one would cost 25 blocks for a name.
- **Pruning less often under a long retention.** A round in which nothing is due now costs no read.
- A pass still scans its page of entries, 256 KB, with the shard locked for reading. So does the look at the first chore of a region that is more than 128 behind.

## An idle node

It was [thought](second-reading-after-0.3.0.md) to wake 385 times a second, where 0.3.0 woke 228 times. Side by side on quiet cores, with 256 shards, that did not repeat: 541 against 629 with one region, and 777 against 858 with three.
The one clear addition is the watchdog of the consensus threads, with 50. The first figures came from a starved machine, where wake-ups merge, and from builds of different profiles. These builds differ too.
