# One thread while one is enough

## The problem

In the crowd of 40,000 clients, the 1.5% of calls that write or move bytes took half of the servers' time. A write cost the nine replicas 1,240 µs against a goal of 300, and a publish cost the storage nodes over 2 ms against 0.8.
[The last profile](where-the-crowds-time-goes.md) blamed wake-ups, at 40 to 80 µs each. **We removed those between a node's own threads, and gained only a tenth or less. Both goals are still missed by far.**

The figures are from a small crowd with twenty times the writes: three regions on seven cores, tmpfs, no LTO, while compilers filled the machine's other cores and its one shared cache.

| At 2,100 writes a second, 800 of them publishes | 12 storage nodes | 6 learners | 3 voters |
|---|---|---|---|
| Cores, without the read ports | 1.71 | 1.61 | 1.41 |
| Threads that go to sleep, a second | 14,600 | 10,100 | 9,200 |
| Sending; receiving frames, with TLS and the kernel | 18%; 15% | 8%; 7% | 13%; 8% |
| Parking, waking and handing over jobs | 14% | 10% | 10% |
| Applying entries | | 28% | 18% |
| Writing blocks; or the log and the store | 14% | 10% | 7% |
| The rest of the driver | | about 17% | about 24% |

Sampling whole stacks gave these shares. No function has 5% by itself, but for the kernel's waking. At 1,850 writes a second:

- The voters sent 4,200 envelopes, took 3,900 turns and wrote their logs 1,360 times. That is nine writes for each voter in a round of 20 ms, since prepares, decisions, settles and seals follow each other, at three leaders.
- The learners sent 1,800 reports of the tide mark and 1,070 envelopes, and synced 960 times.
- Storage nodes made 1,220 calls for relayed writes, and 1,390 for copies between regions.

## What was tried

Each change had a switch. A script flipped them in one running cluster, for 0.27 s at a time, 21 times over in the first run and 25 in the second. The figures are medians of the change in CPU time. **Under 4% is noise**:
in the second run the kernel gave no huge pages, and that switch, which then did next to nothing, showed -3.5, +4.5 and +2.6.
The code is in "Experiment: one thread while one is enough, naps, Reno and huge pages for code, with switches".

| Change, % | Storage | Learners | Voters | |
|---|---|---|---|---|
| Woken tasks join one queue, which one thread works off | -5 | -1 | -3 | kept |
| That, and it makes the writes to a quick disk | **-7, -11** | **-9, -5** | **-9, -7** | kept |
| Both, and it naps for 1.5 or 3 ms to gather work | -9 | -2 | -11 | no better, and slower |
| The program's code in huge pages | -2 | -5 | -1 | near the noise, and the kernel gave them only once |
| Reno in place of BBR | -4 | -1 | -1 | near the noise |
| Saves ask the registry 3 ms before their round, to share its first packets | +1 | +4 | +1 | nothing |
| Seals every 40 ms, not 20 | +1 | -12 | -3 | not kept: up to 20 ms more for a write from afar, whose slowest 1% took 184 of its 200 |

## The design

tokio wakes another thread whenever two tasks are ready. A runtime with one thread would not, but a node must be able to use all of its cores. So `net/tls/solo.rs` lets either of two things poll a task:
a *runner*, while the node is *solo*, and otherwise an ordinary task of tokio's. A watchdog looks every 20 ms. It ends solo when the threads together are busy for over 55% of the time, or when the runner has stood still since the last look.

Writing the log on the driver's own task would have been simpler. But then a hung disk would stop the heartbeats and the reads, and nobody could report it. So a write is still a job with a result, and consensus and storage do not know where it runs.
No sync and no order of syncs has changed. A job goes to the runner only while such jobs on that disk take under 300 µs on average. A disk starts out as slow, and one stall of 10 ms makes it so again.
**That half of the gain therefore needs tmpfs, or a device with a protected cache.** We had no such device to try.

What it costs: a disk that was quick and then hangs holds up the node's other tasks once, for up to 40 ms, and keeps one of its threads until it returns. The read port is not affected. An idle node wakes 50 more times a second.
The simulator has its own platform, so this is tested by unit tests, and on real processes whose disks hang.

## In the whole crowd

One run each with 40,000 clients at 290,000 calls a second, off and on: storage took 11.7 and 10.9 µs a call, and **the metadata nodes gained nothing**, with 37.6 and 37.5. The primary's slowest 1% of `move` took 47 and 63 ms.
That may be noise, or a round's burst on one thread, since the limit was then 75%, which is about what a voter used. So we lowered it to 55%, where such voters run as they did before.
**All figures on this page are with the limit of 75%**, and those from here on also with the early question of saves.

## Few clients

One region, calls a second, in turns of 0.7 s in one cluster:

| | Off | On |
|---|---|---|
| A lone `create` | 1,483, 1,451, 1,523, 1,696 | 1,726, 1,683, 1,787, 2,610 |
| A lone `move` | 747, 714, 784, 744 | 851, 793, 826, 836 |
| `create`, 256 in flight, thousands | 48, 53, 49, 63 | 55, 51, 54, 57 |
| `move`, likewise | 14, 23, 20, 18 | 17, 19, 18, 18 |
| `lookup`, 16 in flight, thousands | 78, 72, 61, 65 | 64, 68, 54, 76 |

Three builds in turn, each in a fresh cluster, for about 1 s. Only `06cc586` had LTO.

| | `06cc586` | Before (`920db8cb`) | After |
|---|---|---|---|
| A lone `create`, median ms | 0.45, 0.55, 0.49 | 0.62, 0.47, 0.50 | 0.41, 0.46, 0.43 |
| A lone `move` | 0.85, 0.99, 1.14 | 1.24, 0.99, 0.89 | 1.00, 1.19, 1.05 |
| `read`, large files a second | 837, 849, 882 | 1,380, 1,174, 1,529 | 1,212, 1,215, 1,237 |
| `write`, likewise | 275, 290, 295 | 328, 285, 338 | 318, 312, 313 |
| `create`, 256 in flight, thousands | 97, 76, 72 | 68, 90, 83 | 64, 53, 63 |

The last row looked like a loss of a quarter. Five more pairs of 2 s, in clusters that had 1.5 s to settle, gave 61, 55, 58, 54 and 56 before, and 53, 54, 58, 57 and 53 after, with profiles that look alike. We did not find why the first three differ.

## Wrong guesses, and what is left

- *That most wake-ups were between a node's own threads.* Those were the cheap ones. What remains is one for each message, with cold code behind it. Naps did not help, and we suppose that too few messages come in 3 ms.
- *That a longer pause between batches of copies would save most of their calls.* By calculation it saves none in the whole crowd, whose batches are near their limit of 1 MiB already. It was not built.
- Estimated at 2% of a kind of node or less, and not built: learners that acknowledge only with their heartbeats, a storage node that does not call itself over TLS, and keeping a segment's file open.

Applying and storing alone cost the nine replicas about 450 µs a write here, since a round has one entry or none for each of 256 cold groups. So 300 µs is out of reach at this rate without fewer logs, or learners that do less than apply.
Much of the cost is fixed for each round, though: in the whole crowd these threads took the same 4.3 cores at 230,000 calls a second as at 290,000.
