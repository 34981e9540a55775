# Where the crowd's time goes

[The last entry](the-crowd-after-datagrams.md) guessed why a call costs the metadata nodes 46 µs when a lookup alone costs 14. This is the first profile at full size: `a1d841e4` without LTO, 40,000 clients, the whole tree,
32 AMD EPYC cores of a virtual machine, and 6 s of `perf record -a` about 20 s into the load. Samples were sorted by symbol, so the edges are rough. Figures are µs for each call of the mix.

| Threads | At 200,000 a second | Of which | 300,000 offered, 165,000 served |
|---|---|---|---|
| Read ports of 6 learners and 3 voters | 13.3 + 8.0 | the kernel's UDP 7.3, `quick_cache` 3.1, `net` 1.5, the allocator 1.0, `kv` 0.9 | 17.8 + 6.5 |
| Learners' other threads | 11.7 | the allocator 1.9, wake-ups 1.1, consensus 0.9, the store's own tables 0.8, tokio 0.8 | 33.5 |
| Voters' other threads | 11.2 | the allocator 1.6, wake-ups 1.2, TCP 1.2, consensus 1.1, tokio 0.8 | 19.5 |
| Storage nodes | 16.0 | the curves of first handshakes 3.3, the allocator 1.7, wake-ups 1.6, TCP 1.5 | 12.2 |
| The load | 34.7 | UDP, epoll and sleeping 9.6, handshakes 3.1, `client` 2.7, tokio 2.3, the allocator 2.0, TCP 2.8, page faults 1.1 | 94.8 |

**Reads are only a third of the servers' time.** A write costs the nine replicas 1,760 µs, where we had guessed 765. In the collapse the load's 16 cores were full, reads had moved to TLS, and next to no write was served.

By kind of call, in one region at 70,000 a second with a user's credential: 92% were `LookupByPath`, 5% `ListByPath` and 3% `Lookup`. The port handed 0.6% over, and made one ask for 28 calls.
The only upkeep was a `Hello` every 15 s, or 0.8% more requests, and its code is under 0.2 µs in the profile. So we were wrong to suspect reads that leave the port, pings and confirmations.

## It looked like memory

In nearly every function at the top of the profile, most samples are on one or two loads. The machine has no counters, so we timed a small program on it, once:

| | ns |
|---|---|
| A load, among 1,000 scattered cache lines that are in constant use | 8 |
| The same after spinning for 0.5 ms; after sleeping as long | 22; 47 |
| Among 10,000 lines, which are only 640 KB, each used every 5 ms | 300 |
| A line at random | 211 |
| The same, with 24 prefetched together | **24** |
| The first touch of a huge page | 2,760,000 |

So the host's other tenants leave a thread far less cache than the processor has, and what was not used in the last few milliseconds is a miss. A lookup follows some 40 pointers, one after another.
We took that for the distance to the floor, which is the kernel's 8.5 µs and about 4 of decrypting, decoding and encoding.

## What was tried

`3e75f86d` has seven changes, each with a switch that can be flipped while the load runs. A script flipped one at a time, for 0.24 s each and 12 or 13 times over, so the host's drift falls on all alike.
The figures are medians of the differences, in µs a call, from three runs on a quiet machine: thin LTO, 200,000 a second, `--connected`. A difference under 0.7, or 1.6 for the load, is noise.

| Change | Read ports | Metadata nodes' other threads | The load | |
|---|---|---|---|---|
| A cache of freed blocks for each thread, before mimalloc | -0.7, -0.9, -1.1 | -1.4, -0.9, -1.2 | -1.2, -1.4, -0.6 | kept |
| The load's ticks 1 ms apart, not 0.5 | | | **-6.9, -6.5, -6.7** | kept |
| The port's rounds 2 ms apart, not 1 | -1.4, -1.9, -2.1 | | | not kept: 3% of the servers, for a tenth of `stat`'s bound |
| Prefetching the tickets of a batch | +0.2, -0.1, -0.6 | | | removed |
| Prefetching what the last read of each directory touched, its *footprint* | +0.2, +0.2, -0.1 | | | removed |
| The same for each client, before its call and before its answer | | | +0.3, -0.8, +0.4 | removed |
| Entering waits into the histograms 256 at a time | | | 0.0, -0.3, +1.0 | removed |

- **We were wrong that prefetching would take a third off a read.** On 8 cores of a busy machine each of the three seemed to gain 1 to 3 µs, and the client's was on main for a quarter of an hour on that evidence.
  In that profile the misses did shrink, and the recording and prefetching cost about as much. The probes of `quick_cache`'s own tables cannot be prefetched from outside.
- **Waking up is what costs.** Halving the ticks saved 42 µs for each tick, and halving the rounds 80 µs for each round. The system calls are a small part of that. We take the rest for cold code and a cold branch predictor,
  which would explain why the profile is flat, and why every cost falls as the rate rises. The longer tick is a change to the generator, not to the client, and it is counted in the waits: the median `stat` went from about 1.8 ms to 2.5, at a higher rate.
- **mimalloc hands out every free block of a page before it uses one again**, so short-lived blocks were always cold. The cache is 100 lines of unsafe code. jemalloc has such a cache, but was [no better](threads-and-memory.md), and was not tried again.
- **Answering peers in the middle of a round, and waking a helper after 1.2 ms instead of 2**, was meant to shorten the primary's waits. Its slowest 1% at 270,000 a second were 25, 35 and 7.6 ms, against 846, 24 and 13 without. That shows nothing, so it was left out.

## Six clients with 256 calls open

They use TLS, and had been 12 to 20% slower since datagrams came. In a profile without LTO the largest difference was the copying of a call's nested futures. Thousands of lookups a second, in turn on a quiet machine:

| | Before | After |
|---|---|---|
| `06cc586` against `a1d841e4`, fat LTO | 993, 1,153, 966 | 1,000, 905, 930 |
| `d7cf7d16` against `3e75f86d`, with the cache of blocks, thin LTO | 952, 1,100, 1,028 | 967, 1,093, 1,245 |

So the medians lost 6% and gained 6%, both inside the runs' range. The final code was not run against `06cc586`. A lone lookup went from 3,700 to 4,100 a second at `06cc586` to over 5,000.

## Where it stands

[performance.md](measurements/performance.md#40000-clients) has the long runs and the other mixes. With the day's changes to writes, floods and short files, in runs of 8 s with thin LTO (`fb835d7a`, and every other run with the change to peers above):

| Offered | Served, thousands | The primary's slowest 1% of `stat`, ms | Failed calls, with a timeout of 3 s |
|---|---|---|---|
| 120,000 to `06cc586`, fat LTO, 10 s | 120 in each | 86, 41, 45 over all regions | none |
| 240,000 to `a1d841e4`, likewise | 195, 201, 193 | 4,227, 3,899, 4,289 | 170,000 to 225,000 |
| 270,000 | 270 in each | 846, 25, 24, 35, 13, 7.6 | 3 in the first |
| 340,000 | 328, 341, 341, 341, 328, 344 | 275 to 2,634 | 17,783, 1,285, 0, 36, 8,772, 0 |

At 270,000 a call costs the read ports 20.5 µs, the metadata nodes' other threads 16, storage 13 and the load 32. So the servers take 51 where 500,000 a second would allow 27, and **the goals of 12 µs for a read and 18 for the client are missed**.
The ports are 1.6 times their floor. The 1.5% of calls that write or read bytes take over half of the servers' time.

- **A cold start collapses.** The load's 16 cores and 11 of the servers' were busy while 2,000 calls a second were served. We guess that handshakes time out and are begun again. It was not profiled, nor run on older code.
- **A busy host decides a long run.** We had planned to step down from 250,000 until a rate held three times. The host took 8 cores from the first run, and the search ended at 160,000.
  We then expected 230,000 to hold on a quiet host. One run served it all with two server cores idle and usual medians, yet missed every bound, with waits of up to 4.7 s. We kept no timeline, and do not know what stalled.
  **So no gain in the rate that holds for two minutes has been shown** over the 200,000 that held twice in three before, and a regression is not ruled out.
- Not tried: longer rounds for learners alone, which have slack; one flat row for a directory, in place of three caches; fewer threads for storage nodes, to spare wake-ups; profile-guided builds, which would suit cold code.
