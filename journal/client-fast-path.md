# What a call costs a quiet client

## The problem

A call cost the load generator 50 to 70 µs, so 16 cores of load ended below 330,000 calls a second, whatever the servers did. A bare client with a UDP socket of its own needs 9 to 10 µs, nearly all in the kernel.
The aim was 18. **It was missed: a call now costs about 40.**

## What was changed

- **Reads go [by datagram](datagrams.md).** A lone call seals and sends its packet, and reads the socket itself. Only while calls overlap does a task pack them. It all sits below the retry loop, so routing and the rules of a session
  exist once. Each call still has two tokio timers and a few small allocations.
- **The generator has one stream of arrivals for a thread**, since Poisson processes add up, and workers that are used again. It reports how late calls began.
- **The cache of paths is bypassed while it misses.** A read by path takes one request anyway, and each miss cost six probes and an insertion. One read in 16 still tries it.
- **Cold state is prefetched or made flat.** Routing keeps its replica sets beside its lock, and not four pointers away in the map.

## Measured

All on 8 cores of a 32-core AMD EPYC virtual machine whose other cores were compiling (load average 100 to 390), with no LTO. Single runs of 8 to 10 s of `scripts/bench-crowd`, with the load on two cores.

| | Clients, offered | µs of the load a call | `stat`: median, slowest 1%, ms |
|---|---|---|---|
| Before | 4,000, 30,000 | 62.0 | 49, 416 |
| All of the above, and the servers' read port | the same | 40.4 | 1.2, 13.6 |
| And ticks of 1 ms instead of 0.5 | the same | 35.8 | spoilt: compilers took the load's cores |
| And `--connected`, so no handshakes | the same | 30.1 | spoilt likewise |
| Datagrams and the new generator only | 5,000, 50,000 | 44.8, and 43,900 served | the load's cores were full |
| And the bypass and the prefetches | the same | 38.4, and 49,400 served | likewise |

A starved thread works in larger batches, so the two spoilt runs may flatter. The tick stayed at 0.5 ms. The bypass and the prefetches were not measured apart, nor were datagrams and the generator.
On a quiet machine of 32 cores, 40,000 clients at 160,000 a second cost 48 to 56 µs a call, of which 35 grew with the rate.

A few clients, with `bench op lookup` in one region, old and new in turn, twice:

| Lookups a second | Before | After |
|---|---|---|
| one call at a time | 4,281; 4,318 | 4,500; 5,057 |
| four at a time | 14,087; 16,781 | 15,725; 17,467 |
| 8 clients, 512 at a time | 397,000; 412,000 | 437,000; 526,000 |
| `tidewater stat /`, ms | 15.3; 10.6 | 11.9; 14.7 |

Six clients with 256 calls open each fell from 539,000 and 605,000 to 489,000 and 444,000: each had 96 calls by datagram and the rest over TLS. A channel that overflows now rests for a second.
That did not mend it: on a busy machine the old binary then served 420,000 and 359,000, and the new one 336,000 and 316,000. The cause is not known.

## Where the 38 µs go

| | Share |
|---|---|
| The kernel, which on loopback includes waking the server | 37% |
| tokio and futures, mostly cache misses on a call's own 3 to 5 KB of state | 13% |
| The allocator and `memcpy` | 10% |
| The curve arithmetic of TLS handshakes with storage nodes | 8% |
| `client`, `bench`, `net` | 7%, 7%, 4% |
| AES, rustls, the codec | 3%, 2%, 2% |

## Wrong guesses, and what is left

- **That task hops and timers were the cost.** The profile is flat, and the hot instructions that we looked at are first touches of memory. A thread with 2,500 clients meets each one cold.
  What is left to try is smaller futures, and a first attempt that does not go through `Walk` and `Retry`'s nested state.
- **That decoding listings mattered.** The whole codec takes 2%, so it was left alone.
- **That TLS resumption would save the handshakes.** Each is a client's first with that node, so there is nothing to resume. Resuming at another node would need a key that all nodes share, and the client could no longer tell them apart.
  It was not built. The handshakes end once each client has met each node, which `--connected` shows.
