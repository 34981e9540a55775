# What a write costs the servers, cause by cause

**The aim was to halve it. It fell by about an eighth, together with other changes of the same hour, so that is missed.** The one large gain that we found, [one leader for all groups](#one-leader-for-all-groups), is measured and not taken.

## The problem

At 279,000 calls a second the metadata nodes took 35 µs a call, of which the read ports had 12.6, and the storage nodes 9. So the 1.3% of calls that write, with the background, were two thirds of the cost.

## Where it goes

These are perf's stacks of `b0b17178`, without LTO, in three regions on six cores of a Xeon virtual machine whose other cores were compiling. The load was the main job with thirty times its writes, and files of the workload's sizes, on tmpfs.
Each column is one profile of 8 to 10 s. Figures are µs a write, summed over nine replicas, without the read ports. **Two runs of one build differ by up to 13%.**

| | 6,000 clients, 2,560 writes a second | 15,000 clients, 3,120 a second, after 20 s of load |
|---|---|---|
| Decoding commands | 23 | 27 |
| Rehearsing | 86 | 103 |
| Fetching cold rows, for readers too | 37 | 52 |
| Applying | 175 | 205 |
| The rest of a batch | 39 | 41 |
| The store: copying a flush out, journal and memtable, telling the cache | 11 + 40 + 17 | 16 + 56 + 33 |
| The store: writing tables, and compaction | 18 + 1 | 33 + 40 |
| The log | 21 | 22 |
| The drivers, without applying | 162 | 169 |
| The witness, and pruning | 13 | 15 |
| Sockets, TLS, handlers, the tide mark, parking and waking | 376 | 353 |
| Storage nodes | 446 | 451 |
| **All** | **1,465** | **1,616** |
| Of the first five rows, in cold batches | 124 | 149 |

No function has 6% by itself. In the second column, heartbeats and ticks were 11 µs before the turns that follow them, seals 17, encoding and decoding envelopes 23, and the allocator 72.
On the storage nodes system calls were 126, handshakes 27, and the maintenance worker 66 before its transport. A run of 90 s, with its load starved of cores, showed no term that grows with time but compaction.

## The limit

A replica takes about 18 µs for a write in full batches ([applying.md](applying.md)), so nine take 160, and [the packets of a round](write-port.md#the-limit) about 30. A publish takes the storage nodes [about 500](small-publishes.md), which is 190 for the average write.
That estimate is **about 380 µs, and we are at four times that**. The distance lies in a dozen terms, so halving the cost takes a design that cuts several at once.

## What was changed

| Change | The term that it attacks, µs | What it gains by itself |
|---|---|---|
| A new directory tells the cache that it has no rows, so its first save and removal search no store | cold batches, 124 | They fell to 95, in a profile where all else was a tenth dearer |
| Only the proposer gathers the facts of a vote. Eight replicas read them and threw them away | a part of rehearsing and applying | Not resolved here |
| A batch prefetches its next groups, and a flush its layer | applying; the 11 of copying out | Copying out took 8 in that profile. The rest was not resolved |
| A flush passes over the tables that the cache has no row of | 17 | **None shown**: 19 in that profile |
| The witness hears only of groups that have moved since its last call | 10 | **None shown**: 10 in that profile |
| A layer's order keeps 28 bytes of each key, not 16, and merges by steps from the end | a hot shard's applying | See below |

The first five together, in one pair of runs at 3,130 writes a second: the learners' tasks took 6% less, and the voters' and the storage nodes' the same. In a second pair everything took 9 to 17% *more*, the unchanged storage nodes too. So that is noise, and only the runs at full size, below, can say.

`scripts/bench` on four server cores, before and after those five, in two turns. A third turn shared its cores with other work, and is left out. The later build also has other changes of that hour.

| A second | Before | After |
|---|---|---|
| `create` | 20,421; 16,491 | 22,418; 23,004 |
| `move` | 6,553; 6,730 | 9,253; 8,902 |
| A lone `create` | 673; 628 | 708; 821 |
| A lone `move` | 321; 355 | 320; 357 |

**The order of a hot shard.** On 114 machines one shard took 4,600 removals a second from one directory, and `Order::add` was prominent in its profile. All those keys tie in their first 16 bytes, so each was placed by a binary search that read a cold record at every step.
A small program added a removal's four keys, with the benchmark's names, and emptied the processor's cache after every 64. These are µs a removal, in three runs:

| Removals in the layer | Before | After | With scans: before | After |
|---|---|---|---|---|
| 1,000 | 0.5 to 0.6 | 0.4 | 1.6 to 1.7 | 0.8 |
| 20,000 | 4.5 to 4.6 | 0.9 | 5.7 to 5.9 | 1.4 to 1.6 |
| 50,000 | 6.4 | 1.1 to 1.4 | 7.5 to 7.7 | 2.1 |

A key in the order takes 32 bytes for 24. Names that share their first 19 bytes still tie, and gain only the shorter search.

**Why a noted absence is safe.** The cache may claim that a row is absent whenever the machine would find none. If the store still has it, a layer hides it, and the flush of that layer corrects the cache. The claim for a directory rests on its id being new, as its account already did.
The model test of the tree asserts each claim, and the overlay's makes them at every stage of a flush. That model test also applies steps without their votes, and compares the states.

## At full size

`scripts/bench-crowd --scale 0.5` with 40,000 clients, at 260,000 calls a second for 8 s, on 32 EPYC cores with thin LTO and no profile. `b0b17178` and `d26012e1` took turns. The later one also has changes to the reads and the clients. No answer was wrong.

| µs a call | Before | After |
|---|---|---|
| Metadata nodes, without their ports | 23.4, 24.8, **21.4** | 19.6, 20.0, **18.6** |
| Storage nodes | 12.4, 12.5, **11.2** | 11.4, 11.6, **10.7** |
| Bounds missed | 33, 33, 0 | 0, 5, 0 |

Only the third pair has both builds keeping their bounds. There the metadata nodes gain **13%**, the storage nodes 4%, and a write goes from 2,500 µs to 2,250.

Four changes could be switched off within a run: the votes, the prefetching, the witness and the flush's tables. That gave 22.8 µs without them and 22.3 with. The run had collapsed at 300,000 a second, so this is weak, and **no gain of any one of them is shown**.
In the same run, a driver that applies every batch itself took 19.1, and the ports 0.9 more. That is worth a run with cores to spare. It was not taken, since one thread would then bound a node's writes.

**26,000 writes a second were not carried.** `--regions 1 --writes 10 --rates 200000`, with 20,000 clients and a tenth of the tree, served 170,873 calls a second, and 14,836 calls failed. Each voter took 3.6 to 3.8 cores, and under one core was idle among the servers' and among the load's.
So that run does not say whether the driver or the coordinator is a limit. In the small profiles a voter's driver takes about 21 µs a write without applying, and the coordinator's task about 70 a transaction. At the user's rates that would be 0.55 and 0.4 of a core.

## One leader for all groups

[The write port's page](write-port.md#what-stands-in-the-way) supposed that this needs one log. It does not: it is one line in `Placement::succession`. The coordinator's waves then stay in one process, a round's steps share their packets, and a learner gets one envelope and writes its log once where it did so three times.
Commit `3ea2f439` has it, behind `ONE_LEADER`. One binary, in turn, in µs a call of the load above:

| Writes a second | | Learners' tasks | Voters' tasks | All servers |
|---|---|---|---|---|
| 3,130 | Spread; one leader | 147; 138 | 135; 115 | 502; 473 |
| 2,560 | | 152; 130 | 162; 116 | 560; 476 |
| 2,560 | | 136; 118 | 135; 101 | 502; 435 |

So the metadata nodes' writes cost **11, 21 and 19% less**. In the first pair, on nearly full cores, the slowest 1% of the primary's `move` fell from 109 ms to 65. In the one undisturbed turn of `scripts/bench`, `create` and `move` were within 4%, and a lone `move` made 453 a second for 320.

It was not taken, because it was measured too late to be tested, and it has a price that one machine hides. The leader does three times the handlers' work and feeds all learners through one link, while it serves its share of the reads. Its death stops every group of the set, and not a third.
The tests also expect leaders to be spread. It should be tried on separate machines, with reads steered away from the leader.

## Wrong guesses

- *That first touches of new directories were most of the cold batches.* They were under a third. We take the rest for the entries of a busy shard that follow a cold one, and for `rmdir`s and moves of directories, which are never rehearsed in full. That was not counted.
- *That the witness cost 25 µs.* That was in `f1cd14a7`. It was 10 by now.
- *That some term grows in a long run,* since the guided build's writes took 4.2 cores in 8 s and 6.2 in two minutes. We found only the store, at a fifth of the metadata nodes' time.

## Weighed and not built

All gains here are estimates from the profiles.

| | µs a write | Why not |
|---|---|---|
| The leader sends the values that it read, and followers run the rules on those | 75 | It spares learners rehearsals and disk reads, and unlike [rows](applying-again.md#what-was-rejected) it runs all code. It needs a way to check the hints. It is worth most in a cluster larger than memory |
| Flushes as finished tables | 75 | After a restart fjall replays its journal into the memtable, which is searched first. By our reading old rows could then hide newer tables |
| Our own cache of rows, with two misses of the processor's cache for five | 35 | It would have to be as good against scans as `quick_cache` |
| Layers that live for 20 s, not 10 | 35 | A restart would apply twice as much again |
| Eight tables in the first level, not four | 30 | Writers would stall after six more, not ten |
| Appends that bypass the `raft` crate | 15 | A second copy of Raft's rule |
| Learners that acknowledge with their beats | 10 | The window to a learner that is catching up goes by those answers |

## A disk that stalls for a second

A preloaded library held every sync, read and write of one node's files for 1 s, under the main job at 12,000 calls a second from 1,500 clients. We did that to two learners and to each voter, once each. No call failed, and a call took 1.02 requests, as without a stall.
The longest `stat` waited 26 to 42 ms, against 37 without. A stalled voter delayed some write to 220 ms. The rows were in memory, so this says nothing of a read that needs the stalled disk.
