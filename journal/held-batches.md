# The mark's poll by datagram, and held batches

## The problem

The main job needs 500,000 calls a second from 16 server cores, and held 160,000. A profile at 70,000 a second put 24 µs of the 81 for a call in the read ports, and about 19 in polling the tide mark over TLS.
The floor for a read is a bare UDP server: 4.6 µs on the study's machine, most of it the kernel's.

## What was built, in order

**1. A read that has waited 20 ms marks its caller as crowded** (`279b4e76`). Under a flood, reads wait for confirmations and not in the backlog, so nobody was told to slow down, and after 50 ms each was started afresh on the threads that consensus needs.
The study measured this line at twice the capacity: goodput from 58,000–81,000 to 97,000–107,000 a second, and failed calls from 79,000 or more to about 1,000.
As it stood, it failed five sweeps of seeds: a read that waited for a lost leader on an idle node made its client report a write as refused for load. Now 256 calls must be waiting too. The flood was not measured again with that.
That condition in turn made `overload::they_get_over_it_under_a_fifth_more_load` collapse at `d3637114`, and without it the same commit passed. In a network that is short of packets few reads wait, so clients were no longer told of a crowd, which we take to have held back their hedges.
It passes again since clients begin with no hedges saved (`b4b2791b`). Each of those is one run of one seed.

**2. The mark is polled by datagram** (`4e89afd4`). The argument is unchanged: the question leaves after the read has arrived. The prototype had a state machine of its own for it, with a fixed repeat after 2 ms, which is the mistake that
[once made a crowd collapse](read-port.md#what-failed-and-wrong-guesses). So learners use the voters' `Asks`, with another question. They get its choice of peers, its repeats and its way around a firewall for nothing.

**3. [The flat index](flat-index.md)** (`0e0bce1e`).

**4. Held batches** (`cb56f8e3`). The first read of a round goes the ordinary way, and wants an ask. The rest wait as bytes, also those from the backlog. Once most of the node's replica set has answered, each is decoded and runs to completion, on the stack.
Each still draws its own conclusion for its own shard, and waits by itself if that has an entry in flight. So there is one set of rules, and a lone caller's read is never held.

The memory of 16 calls is asked for in passes: the key, the path's bucket, the path, the shard and the directory, the cell, the entry. For that a thread keeps its own copies of known paths, found by their bytes on the wire, each with a weak pointer into the index.
That pointer is only for prefetching. The sockets no longer ask for each packet's time, class and address, which nothing read.

**5. A handler reuses the port's confirmation** (`8ecb3304`). A read that met a cold row or an unknown path was confirmed a second time, over TLS. So a large tree would have brought the cost of step 2 back. This was not measured by itself.

**6. Turns by cost.** The backlog was a round robin by calls, so a user who listed directories of 1,000 entries got some fifty times the work. It is now fair queueing, with long replies and hand-overs charged when they are known.
Deferred callers came back at a fixed 5,000 a second, and on 84 machines nodes idled while they stayed away. They now come back at half of the measured pace of service. Neither was measured by itself.

## Figures

Three voters on three cores of a busy shared machine, the main job from 9,000 clients, builds without LTO, one run each. The time is that of the ports' threads for a call.

| | Before (`f1cd14a7`) | With steps 1 to 4 |
|---|---|---|
| 90,000 a second: µs, and the median `stat` in ms | 15.0; 28 | 12.6; 5.6 |
| The kernel's share of the ports' samples there | 23% | 45% |
| 50,000 a second with `--zipf 0`: µs, and the slowest 1% of `stat` in ms | 21.4; 11.3 | 17.6; 5.4 |
| The same with `--hot-file 0.5` | 20.4; 33.6 | 16.1; 5.4 |
| 40,000 a second with `--voters 5 --users` | 28.4; 10.0 | 24.9; 8.4 |

No answer was wrong. The trees had 200,000 files, and fitted the index. The old build was overloaded in the first row, which makes its rounds large and cheap. The kernel does the same work for a call in both builds,
so its share says more: the port went from 4.3 times the kernel's time to 2.2.

`bench op lookup` in two regions on eight cores, in two alternating runs of 2 s:

| | Before | With steps 1 to 4 |
|---|---|---|
| One call at a time, median µs, in the primary | 79, 72 | 74, 70 |
| The same elsewhere | 199, 194 | 63, 69 |
| 8 clients with 512 calls, thousands a second, in the primary | 323, 353 | 527, 561 |
| The same elsewhere | 335, 379 | 638, 671 |

**The gain of each step by itself was not measured**, and nothing here was run on a quiet machine. The study's prototypes had these, at 80,000 reads a second and node: the poll took a learner's other threads from 3.7 µs a read to 0.8, and held batches with an index took its port from 12.8 to 8.0.

## What stands in the way now

**Rounds.** A call cost the port 12.6 µs at 30,000 a second and node, and 16 to 18 at 17,000. That fits about 7 µs for a call and 150 µs for each round, on that busy machine. A round takes three wake-ups: its timer, the peer's ask, and the answer to its own.
The profile shows no single place for that time, so we take it for cold caches. Gathering for up to 2 ms should halve it, for half a millisecond more in the median. That change is a dozen lines in `intake.rs`, and has not been measured.

The rest is flat. Of the samples at 90,000 a second, the kernel has 45%, copying 5%, the voters' judgement 4%, AES 4%, and nothing else over 3%.

## What failed, and wrong guesses

- **Confirming before the path is known was wrong**: [4430](bugs/4430-a-held-read-found-its-path-after-its-confirmation.md). No test found it. Any change to the order of a read's steps needs the argument made again.
- **Rounds of 192 calls in place of 96** made a light user wait 38 ms at the start of a simulated flood, where 20 are allowed: the port noticed later that it was behind, and sorted less for each call served. A thread that is behind now takes 96.
  The same test then showed a wait of 20 ms in the middle of the flood. We take it that the backlog had emptied by deferring, and the next burst was served in order of arrival. A thread now sorts until its deferred callers are due back, and the test passes.
- **We expected the kernel to be half of a read**, as in the study. On this machine it was a quarter, and the rest was a long flat tail. That is why the passes of prefetching were built, though [an earlier try](read-port.md#what-failed-and-wrong-guesses) had gained nothing.
- Two local builds failed to link and left the old binary in place, which we then measured against itself: 14.0 against 11.3 µs, and 15.0 against 14.3. That is the noise of the shared machine.

## Not built

- **A socket for each thread.** `SO_REUSEPORT` spreads callers over all threads at any load, so each has its own rounds and asks, and rounds are the dear part. One socket with helpers stays. Where it stops scaling is still unmeasured.
- **A flat table of tickets, and sending without allocations.** After the prefetch, finding and opening a ticket is 2.4% of the samples, and the allocations of `sendmmsg` are a few for each round.
- **One verdict for a shard and round.** A round has fewer calls than there are shards. Judging costs 4% of a voter's port, and nothing elsewhere.
- From the study: caches in clients (a perfect one would hit 8% if entries last a second), and a cheaper tide mark (without clocks, some quorum must be asked for each round).

Commit 61b2cc2e gathers a crowd's reads for 2 ms, so that fewer rounds pay their fixed cost. It was [measured and taken](longer-rounds.md) later.
