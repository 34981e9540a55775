# Where the time goes at full size

## The question

One machine of 32 cores cannot offer 2,000,000 calls a second, since the load alone takes 30 µs a call. It also hides three things: its nodes share cores, its packets never leave the kernel, and its data is on tmpfs.
So only separate machines can say:

1. How much of the main job do several replica sets serve to 40,000 independent clients, now that reads are datagrams? The last such run, over TLS, served 400,000 a second.
2. What is full first: a thread of ours, the disks, or the network? How far is that from a bare echo on the same machines?
3. What does a leader's power cut cost at that load?

Four machines first say how many packets one of them can pass, and whether more cores pass more. That decides how few will do.

They passed 130,000 to 170,000 bare echoes a second each, with 4 cores as with 8, since a machine's packets go through a tunnel with one thread. Above 90,000 they queued. So 36 metadata machines at 55,000 calls each are about the fewest.

## The first run: `f1cd14a7`

**The size.** 84 virtual machines with 456 EPYC cores, on shared hosts, in three regions 60, 100 and 150 ms apart. Each region had four replica sets of three machines with 6 cores and 24 GB.
It also had 16 machines of 5 cores, each with a storage node and 833 of the 40,000 clients. All data was on the machines' own disks, and the high-water marks were on the data's device.
The tree had **100 million files, a twentieth of the user's**, and fitted in memory: a store took 2.4 GB at the end. One file in 500 had contents, a tenth of the workload's share, and published files had their full sizes.
Clients had met their storage nodes beforehand (`--connected`). The build was optimised, without LTO. Each figure is of one run, and the runs came in the order below, so later ones had warmer caches.
[scripts/machines](../scripts/README.md#many-machines) made them, and [measurements/machines](measurements/machines/) has its full tables.

### The table

The job is 240 million calls, which the user wants in 120 s.

| | Measured | The limit | How the limit was counted |
|---|---|---|---|
| The job | **129 s**, at the 1,862,000 a second that were served for two minutes | **62 s** | A call is at least one packet each way. A bare echo between the same machines carried 3,892,000 a second of 4,000,000 offered |
| | | 10 s for the cores alone | 9 µs a call, the floor that a bare UDP server and a bare write give, on the 216 cores of the metadata machines |
| A typical `stat`, at 2,000,000 for 30 s | 142 ms in the primary; 56 and 74 elsewhere | 14 ms | Two round trips, to a node and from there to a peer. A bare echo beside the load took 7 ms |
| The slowest 1% | 2,940 ms; 1,590 and 3,070 | 53 ms | The bare echo's slowest 1%. So these machines cannot show the bound of 10 ms |
| A typical move | 220 ms; 453 and 521 | 28 ms; 88 and 128 | Four such round trips, and one to the primary |

| Phase, or wait of a machine's clients | Half of the machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| Making 100 million files, from 16 machines | 513 s | 513 | 513 | No tail: all wait for the same nodes, and then for the same copies |
| Connecting 40,000 clients, each with its first files | 20 s | 27 | 32 | Its host took a fifth of its cores during the load, four times the usual |
| The load: typical `stat` | 70 ms | 146 | 386 | It had 0.4 idle cores, against 1.0: its clients cost a sixth more |
| The load: slowest 1% | 2,680 ms | 3,240 | 4,280 | The same, and it waited for two slow nodes of its region |
| The audit | 2.4 s | 3.4 | 3.6 | Waiting for the last calls |

| Share of a machine's cores at 2,000,000 a second | Computing | In the kernel | The tunnel | Taken by the host | Idle | Other |
|---|---|---|---|---|---|---|
| Metadata, in the primary | 32% | 10% | 21% | 5% | 26% | 6% |
| Metadata, elsewhere | 29% | 10% | 22% | 6% | 26% | 7% |
| Storage and load | 27% | 17% | 26% | 6% | 20% | 4% |
| The slowest metadata machine | 30% | 9% | 14% | **32%** | 14% | 1% |

Those are from `/proc`, each second. By `perf` on three voters, about 6 of the kernel's 10 points are sending and receiving, 2 are wake-ups and **1 is the disk**. So **sending is 27%** with the tunnel.
Some task waited for a disk during 4 to 6% of the time. No thread of ours ran for more than 0.6 of a core, and none of consensus for more than 0.23.

**What the calls waited for.** A read spent 59 ms in a voter on average and 35 in a learner, and computed for 0.02. The ports' threads ran for 1.1 cores and waited for a core as long, beside the tunnel's threads, which have a higher priority.
The rest is the node's own backlog and its round trip to a peer; we did not measure those apart.

### Each rate

No answer was wrong in any run, and each audit passed. Waits are the median and the slowest 1% in ms.

| Offered | For | Served | Failed calls | `stat`, east | west | north | Bare echo, east | Longest |
|---|---|---|---|---|---|---|---|---|
| 500,000 | 20 s | 500,416 | 0 | 16 / 253 | 11 / 355 | 11 / 348 | 3.6 / 41 | 4.5 s |
| 1,000,000 | 30 s | 1,014,462 | 1,106 | 27 / 4,190 | 24 / 8,180 | 19 / 1,000 | 5.1 / 81 | 18 s |
| 1,500,000 | 30 s | 1,483,643 | 10,535, and 288,104 never sent | 78 / 10,600 | 29 / 1,660 | 34 / 4,130 | 6.0 / 53 | 25 s |
| **2,000,000** | 30 s | **1,989,559** | 1 | 142 / 2,940 | 56 / 1,590 | 74 / 3,070 | 7.2 / 53 | 11 s |
| 500,000, with a power cut | 80 s | 498,048 | 0 | 10 / 4,120 | 10 / 91 | 12 / 171 | 2.8 / 37 | 21 s |
| 2,000,000, after it | 120 s | **1,861,953** | 83, and 14 million never sent | 15,400 / 45,000 | 159 / 18,100 | 242 / 11,200 | 7.8 / 97 | 71 s |

Calls gave up after 10 s in the first four runs, and after 30 in the last two. **The user's number is not reached**: it was served for 30 s, and not for two minutes.

### What it showed

We expected the tunnels to be full first, and then the coordinator at 5,900 transactions a second. Neither was. 2,000,000 even went better than 1,500,000, because the hosts happened to be calmer.

1. **The tail is the slowest machine, and the primary does not go round it.** In most runs three or four of the 36 lost a third to two thirds of their cores to their hosts. Outside the primary, clients took about half of the load off such a node.
   In the primary they took none: at 1,000,000 a second one voter kept its 25,000 reads a second at a mean of 151 ms, while the other two of its set took 25. Those two also passed a fifth of their reads to the slow path. It kept its leaderships.
2. **A power cut cost 1.7 s, and the node's return cost 21 s.** The coordinator's leader was cut off, lost its unsynced writes, and came back after 26 s with cold caches. Nine seconds later it led the coordinator again.
   It read 40 to 67 MB a second from its disk, deferred 21,000 reads a second, and still got its share of them. The longest wait grew by a second each second until the run ended.
3. **That failover began a reconciliation of all 100 million files**, though nothing was lost: no term was above 8. By our reading, the new coordinator's sweep dropped an intent, which sets a shard's `LastLoss`, and that looks like a cluster that was upgraded from 0.2 and never recounted.
   The pass was still running beside the last run, so that run is not the same experiment as the one of 30 s.
4. **An overloaded primary levels off with cores to spare.** In the last run its nodes served 35,000 to 55,000 reads a second each, with 1.3 cores idle. A guess: deferred calls of one user come back at most 25 µs apart, and the whole crowd is one user.
5. **A write from afar takes 200 ms more than its round trip**, already at 500,000 a second. The primary answers in 47. We take the rest for the tide mark, which waits for the slowest of four sets.
6. **A starved storage node keeps its share of the writes**: 271 batches a second at a mean of 9.7 s, against 292 at 5 ms.

By the user's rule the machines were not busy, and the time is in the tail and in waiting. So moving work off a slow or cold node is worth more here than a cheaper call.

The needless pass of point 3 was then mended, as bug 4505.

## The second run: `d3637114`

This came after the flat index, writes by datagram, the queue at the gate and hedges. The shape, the tree and the kind of build were the same, but the machines were new, and their hosts were busier: they took 0.5 to 0.8 cores of a metadata machine, against 0.2 to 0.5.
**Reads got cheaper, and the job got slower, because writes collapsed.** No answer was wrong, and each audit passed.

| | Measured | The first run | The limit |
|---|---|---|---|
| The job of 240 million calls | **141 and 138 s**, at the rates of two runs | 129 s | 62 s: a bare echo carried 3,881,000 a second |
| The ports' time for a read, at 1,000,000 a second | 19 µs | 27 | |

| Offered | For | Served | Failed; never sent | `stat`, east | west | north | Move, east | Bare echo, east |
|---|---|---|---|---|---|---|---|---|
| 500,000 | 20 s | 500,917 | 11 | 11 / 69 | 13 / 2,100 | 10 / 54 | 74 / 296 | 3.0 / 29 |
| 1,000,000 | 30 s | 994,254 | **88,323**; 34,263 | 21 / 494 | 20 / 5,910 | 18 / 2,510 | **1,800** / 9,950 | 5.1 / 53 |
| 2,000,000 | 30 s | 1,902,801 | 344,958; 1.2 million | 2,210 / 12,600 | 128 / 15,300 | 78 / 14,000 | 4,870 / 15,000 | 9.3 / 75 |
| 2,000,000 | 120 s | 1,698,112 | 630,356; 30 million | 2,570 / 22,700 | 12,700 / 50,400 | 9,310 / 37,400 | 8,800 / 42,900 | 11 / 137 |
| 2,500,000 | 20 s | 2,187,452 | 358,437; 2.0 million | 2,150 / 10,200 | 1,000 / 6,180 | 1,540 / 15,400 | 7,400 / 15,100 | 11 / 68 |
| 3,000,000 | 15 s | 2,253,580 | 386,557; 5.1 million | 4,710 / 11,700 | 2,740 / 11,500 | 3,110 / 13,900 | 11,000 / 18,400 | 12 / 81 |
| 2,000,000 | 120 s | 1,734,925 | 653,764; 26 million | 513 / 8,140 | 8,400 / 62,500 | 7,990 / 34,500 | 6,530 / 25,500 | 9.3 / 68 |
| 500,000, with a power cut | 80 s | 499,996 | 9 | 14 / 223 | 10 / 150 | 10 / 418 | 119 / 596 | 3.9 / 68 |

The runs of 120 s and the last gave up on a call after 30 s, and the others after 10. A client has at most 16 calls open, so writes that hang also hold up its reads.

| In the first run of 120 s | Half of the machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| Making the tree | 540 s | 540 | 540 | |
| Connecting | 32 s | 36 | 48 | One machine was last in all four. Its host took 47% of its cores during the load |
| Typical `stat` | 10.5 s | 15.3 | 37.4 | |
| Slowest 1% | 33 s | 39 | 85 | |
| The audit, after the last calls | 31 s | 35 | 37 | |

| Share of the cores | Computing | In the kernel | The tunnel | Taken by the host | Idle | Other |
|---|---|---|---|---|---|---|
| Metadata, in the primary | 28% | 11% | 20% | 14% | 25% | 3% |
| Metadata, elsewhere | 23% | 11% | 21% | 11% | 29% | 4% |
| Storage and load | 33% | 16% | 24% | 10% | 14% | 3% |

Some task waited for a disk during 3 to 8% of the time. A read spent 63 ms in a voter, and a write 359.

**The power cut** was as before. Waits rose to 4 s while the node was away. The slowest 1% of the primary's `stat` fell from 4,120 ms to 223. But some calls waited 19 to 35 s, nine writes ended unknown, and the longest waits were still 10 s when the run ended, half a minute after the return. We did not find out why.

### What stands in the way

**Moves never passed 2,200 a second**, where the first run made 5,000. At 1,000,000 a second only 9,100 of 13,050 writes were done. There are two suspects, and one run cannot tell them apart.

1. **Two busy nodes shared a set.** In both runs one node beside the coordinator's took several times the others' writes. In the first it was in another set, and now in the coordinator's.
   At 1,000,000 a second that set's nodes took 500 to 760 ms for a write, and the other nine 74 to 96. Shards are placed by their numbers, and not by their load.
2. **Writes multiply when they are slow.** The voters got 1.0 requests for each write in the first run. Now they got 1.3 at 500,000 a second and 1.65 at 1,000,000, and a learner got 3.8 times as many as before.
   Hedges, passing on and the gate's deferrals all repeat a write, and the counts do not say which did.

The next step is to run both commits in turn with four sets, slowed to these machines' round trips, and with the same placement. One machine may be enough for that.

## The third run

### The question

The simulator shows [why a slow write got dearer](writes-through-a-failover.md#on-84-machines-writes-collapsed), and that it no longer does. It has no cores to fill, and one machine cannot offer the load. So only separate machines can say:

1. With those changes and [a lighter first set](the-first-set.md), are 2,000,000 calls a second served for two minutes, with no failed call?
2. Does that go on through a power cut of the coordinator's leader, and are [the waits of 35 s](bugs/4550-a-lost-write-was-waited-for-while-its-node-was-crowded.md) gone?

84 machines were too few. Their voters deferred reads from 50,000 a second each, and a machine of the load whose host took 40% of its cores could not send its calls. With six sets a node gets 42,000, and with 60 machines of the load each sends 33,000.
A first try has a tenth of the files, since making them all takes a third of a run.

### `07b3fba3`, with a tenth of the files

114 machines of 6 cores: in each region six sets of three, and 20 for the load and the storage. The tree had 10 million files. All else was as before. One run of 120 s, in which no answer was wrong, and the audit passed.

| | Measured | The limit |
|---|---|---|
| The job of 240 million calls | **125 s**, at the 1,917,000 a second that were served | at most 62 s, by the bare echo of 84 machines |
| Failed calls; never sent | 381,654; 6.1 million | |
| `stat`, median and slowest 1% in ms | 72 / 22,300 in the east; 125 / 35,000 and 195 / 46,500 | A bare echo beside it: 14 / 460; 19 / 1,190 and 20 / 10,400 |
| Moves a second | 2,760 of 5,000 | |

| | Half of the machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| Making the tree | 51 s | 52 | 52 | |
| Connecting | 38 s | 49 | 77 | Its host took 2.0 of its 6 cores during the load |
| Typical `stat` | 86 ms | 3,170 | 40,600 | Its host took 1.6 cores, and it could send only 24,000 of its 33,000 calls a second |

| Share of the cores | Computing | In the kernel | The tunnel | Taken by the host | Idle |
|---|---|---|---|---|---|
| Metadata, in the primary | 20% | 9% | 21% | 17% | 29% |
| Metadata, elsewhere | 16% | 9% | 22% | 13% | 36% |
| Storage and load | 30% | 16% | 23% | 9% | 19% |

The first set now had room, and its reads took 27 to 41 ms. Two other things stood in the way.

1. **[One busy shard](one-busy-shard.md) held up all transactions.** The simulator had shown why a slow write gets dearer, but not why writes were slow. We had blamed the first set alone, and in the second run this shard was in it.
2. **The machines of the load were full.** The tunnel's one thread ran for 0.8 to 0.9 of a core, and the clients took 60 to 90 µs a call. Nine of the 60 were over 0.9 s late with their typical call.

We gave the cluster back after 10 minutes and 118 core-hours, with no power cut.

## The fourth run

The questions are still those of the third. To ask them of the servers, no machine of the load may be full, so there are 96, which send 21,000 calls a second each.
The third run's busiest voters had 54,000 reads a second, and those whose hosts took two cores needed 60 to 80 ms for one. So there are eight sets. The tree has 100 million files again.
A third question is new: does a power cut of whole replica sets at once, which drops their unsynced writes, lose anything that was confirmed?

### `214d7e94`

168 machines of 6 cores, 72 of them for metadata. The build was optimised, without LTO or a profile. Calls gave up after 30 s. These are all the runs that were made, in their order, and **no answer was wrong in any**.
[measurements/machines](measurements/machines/214d7e94.txt) has their tables. Waits are the median and the slowest 1% in ms.

| | Offered | For | Served | Failed; never sent | `stat`, east | west | north | Move, east | Bare echo, east | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2,000,000 | 120 s | **1,833,443** | 31,264; 15.9 million | 54 / 6,970 | 51 / 28,100 | 1,220 / 64,500 | 125 / 7,010 | 13 / 251 | passed |
| 2 | 1,000,000, and two whole sets lose power | 70 s | 785,166 | 722,892; 13.8 million | 29 / 45,600 | 20 / 3,250 | 24 / 1,850 | 81 / 12,300 | 6.6 / 5,680 | **did not end** |
| 3 | 2,000,000 | 120 s | 1,799,098 | 454,534; 17.5 million | 243 / 45,300 | 354 / 38,200 | 168 / 47,300 | 7,520 / 54,900 | 16 / 4,780 | passed |
| 4 | 1,000,000, and the coordinator's leader loses power | 70 s | **1,000,416** | **none** | 22 / 138 | 16 / 75 | 20 / 128 | 106 / 426 | 6.0 / 68 | passed |
| 5 | 1,500,000, and the same | 120 s | **1,496,919** | **0**; 77,333 | 33 / 556 | 27 / 661 | 30 / 4,270 | 136 / 1,010 | 9.3 / 178 | passed |

After the first we took the load off the nine machines that seemed slowest, and replaced two starved learners, one before the second run and one before the third. The second started a reconciliation of all files, which ran beside the third and the fourth, and perhaps the fifth.

**The user's number is not reached.** The first run's job of 240 million calls took **131 s** at its rate, against a limit of at most 62 s, which is the bare echo's on 84 machines.

| In the first run | Half of the machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| Making the tree | 262 s | 262 | 262 | |
| Connecting | 33 s | 47 | 98 | One machine in the north was last in all three. We did not find out why |
| Typical `stat` | 54 ms | 1,630 | 39,700 | It also waited, like its whole region, for one starved set |
| Slowest 1% | 26.6 s | 61 | 86 | |

| Share of the cores | Computing | In the kernel | The tunnel | Taken by the host | Idle |
|---|---|---|---|---|---|
| Metadata, in the primary | 18% | 9% | 23% | 8% | 35% |
| Metadata, elsewhere | 14% | 8% | 22% | 10% | 39% |
| Storage and load | 21% | 13% | 21% | 8% | 31% |

Some task waited for a disk during 5 to 9% of the time. So the machines were not busy, and the time is in the tail.

**What got better.** In the first run writes kept their share: 4,586 moves a second, where the third run made 2,760. The coordinator took 93 ms for one, against 647, and the busy shard's leader 74 ms for a write, against 835.
No call in the primary failed. The code, the number of sets and the hosts all changed, so this does not say what each gained.
A leader's power cut, with its unsynced writes dropped and 25 s away, failed no call at 1,000,000 or at 1,500,000 a second. At 1,000,000 the longest wait was 2.2 s while it was away and 5.4 s after its return, against 35 s on 84 machines.
The calls that the fifth run never sent were all on two machines of the load, which had under one idle core.

### What stands in the way

1. **A set whose nodes lose half of their cores, and its whole region with it.** In the first run the hosts took 2.7 and 3.1 of 6 cores from two nodes of one northern set, and 2.9 from one node in the west. The tunnel's thread on the other nodes of those sets rose from 0.74 and 0.85
   of a core to 0.97, and their reads took 124 to 324 ms, where the other sets' took under 31. Their TCP segments grew by half, so falling back on connections probably made it worse. A client has 16 calls open, so one slow set of eight stops all of its calls.
   Sets of five, or shards that move away from a slow set, would leave room. Neither was tried.
2. **The coordinator's set under deferred writes.** In the third run moves fell behind again, with the reconciliation beside them and two sets still cold. Its voters took up to 37,000 `Mutate` calls a second each, and deferred most. So a deferral is still what makes a slow write dearer.
   From second 67 on **the coordinator changed its leader 23 times in 82 s**, with no fault. We did not find out whether those were elections or hand-overs.
3. **[Bug 4551](bugs/4551-questions-about-the-time-kept-the-primary-down.md)** kept the primary down for 150 s after the second run's cut.
4. **These machines.** A bare echo misses the bounds at every rate, and which machines are starved changes within minutes.

The two clusters took 663 core-hours.

## The fifth run

### The question

One machine can show that a set steps around a starved node, but it cannot offer the load, and it drops no unsynced write. So only separate machines can say:

1. With sets of five, and a load that is dealt out by each machine's speed, are 2,000,000 calls a second served for two minutes, with no failed call?
2. How much of that is left when each metadata node has memory for only a third of its store?
3. Does a power cut of two whole sets under load lose anything that was confirmed, and is the primary back within 30 s of their start? What does a minute's cut of a region cost?

A trial on 22 machines comes first, with one set in each of two regions and the same load on each node. It tries the scripts, and says whether 5 cores are enough for a machine.

### The trial

The build had [the changes for starved sets](starved-sets.md). The tree had 3 million files, and there were 20,000 clients. It took 23 core-hours, and no answer was wrong.

- **Five cores will do.** 179,957 of 180,000 calls a second were served for 40 s, which is 18,000 for each metadata node, and none failed. Hosts took 2.6 and 2.2 cores from one node of each set, and those kept 7,000 each.
- **A power cut of all five voters** at 90,000 a second lost nothing, by the audit. The primary served again 10 s after their start.
- **A node cannot live in a third of a store of this size.** The full run's stores have about 1.3 GB. Under a limit of 420 MB, with a `cache` of 82 MB, a node's own memory grew to 330 to 400 MB while the clients connected.
  The kernel then evicted its code: voters spent all of their cores in the kernel, read up to 2 GB a second, and the primary was unreachable. That happened in both of two tries. Nothing was killed.
  So the capped run allows each node 350 MB for itself, on top of the third.

### `e92c1375`

**2,010,602 calls a second were served for two minutes, with no failed call and no wrong answer.** That is one run, with all data in memory, on calm hosts, and far outside the wait bounds. With little memory the job collapsed.

**The size.** 236 machines of 5 cores, which is a sixth more cores than the fourth run had. Each region had seven sets of five, 16 storage nodes, and 27 or 28 machines that only made load. The tree, the clients and their timeout were as before,
and so was the kind of build. We had reckoned on eight sets, from the 21,000 reads a node that had nearly held at 1,500,000. A start of that size was refused, so this is neither the shape that we chose nor shown to be the smallest.

**What was selected.** Each machine ran a loop for 4 s. Of each region's first 51 the 35 quickest became metadata nodes, and in the primary the five best became the first set. The ten that were to lose power were taken as they came.
The load was dealt out by that speed, in 450 parts: two to five for a machine of the load, and up to three for a storage node's. One machine, which could not be given its files, was dropped before the first run. Nothing was changed after a run.

These are all the runs, in their order. [measurements/machines](measurements/machines/e92c1375.txt) has their tables. Waits are the median and the slowest 1% in ms. No answer was wrong in any.

| | Offered | For | Served | Failed; never sent | `stat`, east | west | north | Move, east | Audit |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 2,010,000 | 120 s | **2,010,602** | **none** | 44 / 292 | 24 / 154 | 26 / 141 | 110 / 594 | passed |
| 2 | the same, with little memory | | **never began** | | | | | | |
| 3 | the same, capped only once the clients had connected | 120 s | **115,519** | 2.4 million; 240 million | 48,200 / 122,000 | 51,100 / 125,000 | 41,100 / 122,000 | 50,000 / 139,000 | did not end |
| 4 | 1,000,000; two sets lose power, then the north is cut off | 115 s | 992,886 | 810,882; 0 | 2,160 / 41,600 | 14 / 151 | 12 / 105 | 2,960 / 45,300 | **passed** |

### The table of the first run

| | Measured | The limit | How the limit was counted |
|---|---|---|---|
| The job of 240 million calls | **119 s**, at the rate that was offered. No second had fewer than 1,987,000, and no higher rate was tried | at most 62 s | The bare echo of 84 machines |
| A typical `stat` | 44 ms in the primary; 24 and 26 elsewhere | 13 ms | Two round trips. A bare echo beside the load took 5 to 7 ms |
| The slowest 1% | 292 ms; 154 and 141 | 31 to 34 ms | The bare echo's |
| A typical move | 110 ms; 316 and 359 | 26 ms; 86 and 126 | Four such round trips, and one to the primary |

| | Half of the machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| Making the tree | 244 s | 244 | 244 | No tail |
| Connecting | 36 s | 43 | 52 | It was afar, as all the late ones were. We did not find out more |
| Typical `stat` | 26 ms | 44 | 60 | A slower processor: its clients took 2.0 cores, against 1.3 |
| Slowest 1% | 150 ms | 287 | 452 | It was in the primary, and its host took 1.3 of its cores |
| The audit | 1.7 s | 2.6 | 3.0 | Waiting for the last calls |

| Share of the cores | Computing | In the kernel | The tunnel | Taken by the host | Idle | Other |
|---|---|---|---|---|---|---|
| Metadata, in the primary | 24% | 11% | 28% | 4% | 24% | 9% |
| Metadata, elsewhere | 19% | 9% | 27% | 5% | 31% | 9% |
| Storage and load | 15% | 13% | 27% | 7% | 31% | 7% |
| Load alone | 17% | 8% | 22% | 6% | 41% | 6% |

Some task of a metadata machine waited for a disk during 8 to 9% of the time. A read spent 37 ms in a voter and 19 in a learner. A voter's port ran for 0.5 cores and waited for a core for 0.9, and the tunnel's threads waited for 4.3.
So a call mostly waits for threads to be run, on its own node and on the way to a peer. The tail of machines is gone: the last one's typical `stat` took 2.3 times the median's, against 735 times in the fourth run.
The slowest 1% of moves from afar took 5.4 and 6.5 s. The longest waits, of up to 14 s, were all in the first ten seconds.

**This does not say what made the difference.** The sets, the dealing of the load, the code and the hosts all changed. Hosts took 5% of the metadata machines' cores, against 8 to 10%, and from the worst 1.6 cores, against 3.1.
No voter gave up its groups, and 47 of the 105 nodes shed readers at some time. So the changes for starved sets were hardly tried here.

### With little memory

A store had 1,530 MB, and 600 in a first set. Each metadata node was started again with a `cache` of a sixth of its store, and its cgroup's limit was a third of the store and 350 MB. **That is more than the question allows, and it was too little.**

- In the second run 84 of the 86 machines afar could not make their clients' first files: a write ended unknown, since "the primary region cannot be reached". No node was down. We take it for learners that fell seconds behind.
- For the third the limit was lifted until the clients had connected. On 14 nodes, 13 of them in first sets, it could not be set again, since the node's own memory was above it by then.
- On the other sets a node's own memory was 747 MB at the median, of a limit of 860, where its `cache` was 255. That left 78 MB for the kernel's cache, and under 30 on 20 nodes in all.
  A metadata machine read 205 to 250 MB a second, for 4,000 calls. The worst spent 3.9 of their 5 cores in the kernel and 0.05 computing, as in the trial, where the kernel was evicting their code. One node was killed for want of memory.

So what was measured is a node that outgrows its limit, and not the cost of a cold read. Under 5,300 clients and a backlog, a node takes about 500 MB beside its `cache`, and nothing ties that to the memory that it has. We did not find out what holds it.
That would be a small part of a third of the user's stores. To ask the question again takes stores of 5 GB or more.

### The power cut, and the cut of a region

All ten voters of two sets of the primary lost power and their unsynced writes in second 12, and were started in second 24, with their marks in shared memory removed. Neither set was the coordinator's.

- **Nothing that was confirmed was lost**, as far as the load's audit can tell: all 130 machines' ledgers matched the tree. `check` was not run.
- **The primary was back 25 s after their start**, against 150 s in the fourth run. Nearly all of that was the nodes' own recovery, which took 10 to 23 s.
  Its clients had their usual rate 30 s after the start, and had worked off their backlog after 56 s. Meanwhile 201,628 of their calls had been told to retry, mostly for having waited 30 s.
- The other regions went on reading. Their writes failed for those 37 s, though five of the seven sets were up.
- The north was cut off from second 60 to 114. It served its reads at the full rate, its writes were refused or left unknown, and no call failed in the west. Its audit ended 12 s after the cut.

In all, 585,611 writes were refused and 23,643 left unknown.

### What stands in the way

1. **A node's own memory**, as above.
2. **The wait bounds.** All 33 were missed. A bare echo's slowest 1% is three times the bound here, and ours is four to nine times the echo's.
3. **[Deferred writes](starved-sets.md#a-deferral-still-makes-a-slow-write-dearer)** still collapse once a set is beyond its capacity. The first run stayed below that.

The trial, the start that was refused and this cluster took 23, 48 and 522 core-hours.
