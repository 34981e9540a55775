# The cost of a write, after rounds

The goal was 300 µs a write on nine replicas. **It is still missed by far: these changes gained about a tenth.** [Rounds](rounds.md) had left 765 µs, but that was at 6,500 writes a second with no blocks.
In the whole crowd, at 2,600 a second, the threads that write took 1,760 µs for each.

## Where it went

7,924 samples of the nine nodes at 2,600 writes a second, without the read port:

| Sockets, TLS, handlers | The store: flushes, memtables, tables | Applying | Drivers | Parking | The log |
|---|---|---|---|---|---|
| 23% | 20% | 19% | 17% | 7% | 2% |

The rules themselves (`OpContext::plan`) were 0.5%, and the lookups that feed them about 5%. So **we did not send rows in place of commands**: a follower would still write every row, and would have to rebuild what its machine keeps in memory.
Nor did we give the peers' sockets and the driver one thread, since a node with a single thread had gained a tenth at most.

The floor, estimated: a write is four packets on TCP with its client, about 50 µs, and a replica in full batches [takes 18 µs](applying.md) for a create. That is some 210 µs. A round of 20 ms has only 52 writes, and wakes each node dozens of times,
with cold code and data. That is where the rest goes, and why the cost falls as the rate rises.

## What each change gained

One binary with a switch for each, no LTO, tmpfs, seven cores for the servers, while compilers filled the other 24 and the shared cache. In the first column two clusters ran at once on the same cores, with and without the change, so that
both met the same noise: 2,600 writes a second of files with no blocks, one pair of 14 s each. The second has single runs of 10 s with real publishes, against 1,515, 1,520 and 1,566 µs with no change. It includes a read for each write.

| Change | Side by side | Alone, µs | |
|---|---|---|---|
| The driver applies batches of up to 48 while it has time | 4.0% and 2.2% less | 1,463 | kept |
| Rounds of 20 ms under a large crowd, and always from afar; a round's saves share one confirmation | 4.2% less | 1,439 | kept |
| A group is flushed every 10 s for 2.4, while changes come slowly | 2.0% less | 1,496 | kept |
| The newest chores are in memory | | 1,482 | kept: their gets and scans left the profile, where they had 1% |
| Prefetching the replicas of an envelope, a pulse and a write of the log | 0.6% and 0.9% less | 1,471 | removed; "Prefetch the replicas that a turn is about to touch" |
| A stack of freed blocks before mimalloc | 0.2% and 4.5% less | 1,521 | another such cache had landed by then |
| All but the chores and the stack | 10.3% less | | |
| All | | 1,375, 1,374, 1,272 | |

The single runs differ by little more than their noise. **Waits got no shorter, and no run kept the bounds on these cores.** The median `move` in the primary went from 19 to 26 ms to 27 or 28, for which we blame the longer round.
The slower flushes cost each node some tens of megabytes, and a restart applies up to 10 s of the log again.

Few clients, in one region, in turns of 2 s on cores that tests shared. **The noise could hide a change of a third.** An earlier try, with three regions on full cores, gave 262, 321 and 167 lone creates a second before, and 164, 236 and 74 after.

| | Before | After, with the quicker failover |
|---|---|---|
| A lone `create`; `move`, median ms | 0.93, 0.98, 0.77; 2.4, 2.6, 2.7 | 0.79, 1.18, 1.03; 2.4, 2.9, 2.5 |
| 512 in flight, thousands a second: `create`; `move` | 17, 11, 12; 5.7, 4.7, 5.3 | 16, 13, 13; 5.6, 6.2, 5.9 |

## Wrong guesses

- *That the allocator's 15% of the profile could be had.* With the stack `malloc` fell from 6% of the samples to 3%. We suppose that many misses only move to whoever touches the block next.
- *That 256 cold groups are the cost.* A cluster of 16 shards, side by side, took only 4% less.

## Stalls

Runs of samples on one thread, in 6 s of the whole crowd at 200,000 a second:

| | |
|---|---|
| Pruning held a thread of every voter for 14 to 20 ms, every 2 s, to find nothing | It now gives way between shards. We have not measured the waits since. |
| A scrape of the metrics held one for 14 ms, partly in scans of chores | Those now read memory. |
| A flush takes 14 to 24 ms, with the first touch of huge pages | On its own thread. A flush now has a quarter of the groups. |
| Writing a memtable takes 80 to 120 ms, and freeing it 40 to 50 | On their own threads, but all replicas get there together, and here they share cores. Not mended. |

## What is left

Fewer wake-ups. A learner logs and acknowledges each of three leaders' envelopes by itself, and gossips three times for each seal. Each client's write wakes a node, though it then waits for a round.
And flushes could go to the store as whole tables, past its journal and memtable, which are a tenth of the profile. The store's recovery from damage rests on that journal.
