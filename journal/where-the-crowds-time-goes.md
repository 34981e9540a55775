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

## It is memory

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
That, and not instructions, is the distance to the floor: the kernel's 8.5 µs and about 4 of decrypting, decoding and encoding.
