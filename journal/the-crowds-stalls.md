# What stalled the crowd

## The problem

Short runs served 270,000 to 340,000 calls a second, yet only 160,000 had kept the wait bounds for two minutes. [One long run at 230,000](where-the-crowds-time-goes.md#where-it-stands) missed all 33 bounds with cores idle, and had left no timeline.
A bound is on the slowest 1%, so 1.2 bad seconds in 120 decide a run.

`scripts/bench-crowd --gauges` now draws each second's waits beside CPU time, steal, new memory, dials and lost packets, and the lateness of a bare probe on each core. The runs here had 40,000 clients, thin LTO and 32 AMD EPYC cores of a virtual machine.
Each series had a fresh machine, and their hosts differ by about a tenth, so compare only within a table.

## Four causes

### The host, the first time that memory is used

The same run twice on a fresh machine: `920db8cb`, 230,000 a second for 120 s. A bare program touched 200 huge pages before each.

| | A first touch, median | Steal | The probe's worst | Bounds missed | `stat`, slowest 1% | Longest wait |
|---|---|---|---|---|---|---|
| First run | **4.96 ms** | up to 4 cores | 8 to 16 ms, again and again | **33** | 116 ms | 3,718 ms |
| Second run | 0.19 ms | under 0.07 | under 4 ms, once | 0 | 6.1 ms | 216 ms |

The host backs a page only when it is first used, and a run takes 250 to 500 MB of new memory a second. The first run also had more steal than those faults account for, so other tenants may have had a part.
In [an earlier series](the-crowd-after-datagrams.md) it was the first long run that collapsed, too. `--touch` uses the memory once beforehand, and with it a fresh machine's first run held 280,000 for 60 s.
**That mends the measurement, not the product: the earlier code held 230,000 in the second run.**

### Early repeats turned each hiccup into seconds

A read that was 5 ms late was sent again, and once more at 15 ms. A budget of one repeat for eight answers was meant to bound that. It bounds the average, but 40,000 clients had each saved up four.
So any queue of 7 ms doubled the load, on servers that were 85% busy. In the gauges, the ports went from 5.5 cores to 7.5 and the load from 8 to 12.5 in the second of each stall.

A quiet client makes about one call in a stall, so it cannot learn in time. Now it waits 50 ms, unless it has lost a packet within its last 512 answers. A repeat that is answered twice shows that there was no loss.
A busy client repeats as before. **The price** is that a quiet client's first lost packet costs 50 ms, not 5. At 1% loss it nearly always knows of one.
We did not build a server that drops repeats: it would still receive and decrypt them, which is about a third of their cost.

| 290,000 a second for 25 s, one run each | Bounds missed | `stat`, slowest 1% | Longest wait | Requests a call |
|---|---|---|---|---|
| Without this entry's changes | 33 | 219 ms | 2,443 ms | 1.06 |
| With all of them | 5 | 14 ms | 320 ms | 1.02 |

The repeats were timed by themselves only past the peak, at 320,000, where both runs collapsed: 32,874 calls failed, against 50,817.

### The generator published all its largest files together

Each run had a burst on the storage nodes, of a core and over 1 GB a second, and missed its bounds then. We suspected copying that began late. But at every rate the burst came after 2.2 million calls, or 55 for each client, and 55 is a Fibonacci number.
A job's calls and its files' sizes both followed the golden ratio from the same start, so whoever published at its 55th call had a size from the top 1%. Sizes now start elsewhere. Their distribution is the same, and the burst is gone.

### All replicas flushed and compacted in the same second

They take the same writes into memtables of one size. Nine of them took up to 3 cores for seconds. On separate machines all of a shard's voters would still slow down together. Each store now draws its size, from 24 to 40 MiB.
Most bursts are now about one core, but some still reach nearly three. This was not timed by itself.

**It is still what ends the rate.** With one core idle, most slow seconds are those of a flush or a compaction. On one shared ext4 disk, they held up the primary's reads for over 100 ms.
Idle priority for those threads was not tried: they take locks that readers need, and would starve on a full machine.

One more change has no measurement behind it. A process with threads waits for an RCU grace period whenever its table of descriptors doubles, and all parts of the load pass 8,192 together. The table is now grown before there are threads.

## The cost of a read

In one region at 60,000 a second the kernel has 47% of a port's time, the probes of caches 12%, the codec 5%, and the ticket, the rows and confirming 4% each.
The commit "Flip seven changes to the read port while a crowd runs" switches each change on for 127 ms in turn. These are differences of medians, in µs a call, in two runs at 280,000 a second:

| Change | A learner's port, of 19.4 | All of a learner, of 34.0 | All of a voter, of 45.0 | |
|---|---|---|---|---|
| Prefetching the whole ticket | -0.1, 0.0 | -0.3, -0.4 | 0.0, -0.2 | kept |
| Prefetching a segment's index, and copying the value out | -0.2, -0.1 | -0.3, -0.3 | +0.1, -0.3 | the prefetch is kept |
| Prefetching the group | -0.2, -0.2 | -0.5, -0.8 | -0.2, -0.3 | kept |
| Receive buffers that are not 64 KiB apart | -0.2, +0.1 | -0.2, -0.2 | -0.3, -0.3 | not kept |
| No source address on replies from a socket that has only one | -0.3, -0.1 | -0.6, -0.6 | -0.1, -0.9 | kept |
| The port answers a path that ends early, which was left to a handler | -0.2, 0.0 | -0.8, -0.8 | -0.5, -0.9 | kept |
| Confirmed reads are answered before the next batch, and asks leave within it | -0.1, 0.0 | -0.4, -0.6 | +1.2, +0.3 | kept, for its waits |
| All | -0.8, -0.8 | -1.6, -1.7 | +0.2, -0.9 | |

The last single change does next to nothing in a learner, so up to 0.6 in that column is noise. With all of them, a read spent 1.32 and 1.37 ms in a voter, for 1.64 and 1.83.
**So the port gained 4% in learners, and is still at 20 µs against a goal of 12.** The load was not worked on: it uses 9 of its 16 cores when the servers' are full.

| Tried in single runs at 320,000 a second ("Add scratch switches for the crowd") | Result |
|---|---|
| Learners' rounds 2.5 ms apart, and a `Hello` each minute | the ports took 20.0 µs against 19.5 in the runs beside it, and the median `stat` there 3.8 ms for 2.6 |
| The ports at nice -10 | the slowest 1% of `stat` outside the primary fell from 10 ms to 8, but that of `move` in it rose from 57 to 206 |
| One thread for a learner and two for a storage node | about 3% less CPU. [One thread while one is enough](one-thread-when-enough.md) does that with no setting |
| The load's processes free to move among its cores | 40 µs a call for 33 at 300,000, and the same waits. But it is needed on a disk, where the two processes of one core fell 2 s behind |

One flat row for a directory was not built. Caches and rows are 16% of a port, so halving them would save 1.6 µs of the servers' 47.

## The results

`92fd7787` with fat LTO [held 250,000 for 120 s in three runs of three](../docs/performance.md#40000-clients), with about three server cores idle. No higher rate was tried with it.
**Most of the rise from 160,000 is the measurement's**, since the earlier code held 230,000 once on a warm machine. The other runs, with thin LTO, on four machines:

| Code | Offered | Seconds | Bounds missed | `stat`, slowest 1%, ms |
|---|---|---|---|---|
| With the seven switches | 280,000 | 60 | 0; 18 with no warm-up; 30 while the host took cores | 7.7; 14; 23 |
| | 180,000, five voters and a user | 15 | 3 | 8.0 |
| | 70,000, ten times the writes | 15 | 25 | 15 |
| A draft of `999b7bb2` | 300,000 | 60 | 22; 22 | 18; 18 |
| | 200,000, on ext4 | 15 | 23 | 38 |
| That, and one thread while one is enough | 290,000; 320,000 | 25 | 17; 31 | 15; 24 |
| `2df40173`, which has quotas too | 270,000 | 60 | 18 | 13 |

Before quotas and the one thread, a single run had `create` 10% above `06cc586` and `move` 3% below. With both, three runs had them 8% and 12% below. We did not time the two apart.
`scripts/bench-fleet` did not end within the 170 s that we gave it, and left no figure. A scrub period of 14 days, in place of the dev cluster's 5 minutes, showed no clear gain in one run.

## What is left

At 290,000 a second the servers' 16 cores go to the ports (5.7), the metadata nodes' other threads (4.3), storage (3.0), flushes and compactions (0.4) and the relay (0.3). The bounds need about two to be idle.
500,000 would take 9.8 cores for the ports alone, of which the kernel has 4.6. Past the peak a call costs the ports 23 µs and the load 46, so a cluster that has fallen behind near its peak stays there.
