# Threads and memory

## The problem

At the baseline a lookup cost the servers 30 µs, of which the store took 1.4. The rest was messages and tasks. Every read in
the primary waits to be confirmed, so each became a task of its own, with a charge to counters that all cores share.

## A call stays on its connection's task

Calls that came in one packet and wait for the same confirmation now cost one wake and one write (`net/src/server/session.rs`). The
price is that one connection uses one core of a server, unless its calls are long.

The first draft kept them in a `FuturesUnordered`. That wakes its own task whenever it has polled all that it holds, which
with one call is every time, and tokio answers such a wake by waking another thread. So there is a small table of our own.
This was seen in the sources, and not measured.

Answers leave 32 at a time, so that the client works while the server does. On a busy machine, one run each, `lookup` gave
606,000 a second with 128, 706,000 with 32, 651,000 with 16 and 729,000 with 8, which cost the most CPU.

## How many threads, and which allocator

A quiet virtual machine with 32 cores of an AMD EPYC: 16 for the servers and 12 for the load, data on tmpfs. **One run each**,
of 2 or 3 seconds, so only large differences count: the first row was run twice. The variants were switches in a scratch
build and were not kept. `main.toml` was at a tenth of its size. At 500,000 a second it filled the servers' cores in every row.

| `main.toml` | closed loop | `stat` in the primary at 500,000, median and slowest 1%, ms |
|---|---|---|
| mimalloc as it comes, 6 threads a metadata node, 2 a storage node | 305,000 and 350,000 | 14.2, 96 and 7.8, 33 |
| without huge pages | 313,000 | 14.6, 55 |
| free memory kept for a minute | 324,000 | 8.0, 28 |
| that, with 1 thread a storage node | 344,000 | 7.2, 45 |
| … and 3 a metadata node | 352,000 | 8.6, 30 |
| … 2 | 366,000 | 7.2, 21 |
| … 1 | 383,000 | 8.4, 32 |
| … 1, and 4 single-threaded runtimes that share out the connections | 367,000 | 4.4, 18 |
| … 3, with time slices of 100 µs | 362,000 | 8.5, 27 |
| … 3, with Reno in place of BBR | 349,000 | 7.3, 31 |
| … 3, with storage nodes at nice 5 | 369,000 | 5.5, 21 |
| … 3, with jemalloc | 319,000 | 13.1, 84 |
| … 3, with jemalloc on huge pages | 358,000 | 9.2, 53 |

| `lookup`, threads for each of 5 nodes | 1 | 2 | 3 | 4 | 1, and 3 runtimes |
|---|---|---|---|---|---|
| a second | 485,000 | 586,000 | 478,000 | 431,000 | 572,000 |
| servers' µs each | 5.8 | 8.0 | 10.0 | 10.9 | 10.5 |

**More threads than the load needs make each call dearer.** The guess is that tasks wander between cores, and that a reader's
confirmation crosses from one to another and back. So a metadata node of a dev cluster gets a third of the threads that it
had, and at least two: with one, `move` and `mkdir` fell from 33,000 or more a second to 27,000 or fewer. On a machine of its own it still gets one for each core, since it must be able to use them all.

**mimalloc stays, and keeps free memory for 30 seconds** instead of one. Its rows above are within the noise, but three
profiles showed the kernel clearing huge pages for it: up to a fifth of a storage node's time. `MIMALLOC_PURGE_DELAY` overrides this.

**A runtime for each core was not taken.** It had the shortest waits in a full machine, but no more throughput, and on another
machine its unbatched lookups cost the same (126 µs against 124). A connection that is tied to a thread cannot leave a busy
one. It would be worth another try together with a confirmer for each thread.

## Link-time optimisation

On the quiet machine, three short runs of each in turn:

| | build | `lookup` | `main.toml`, closed loop | inside the bounds at 300,000 | at 400,000 |
|---|---|---|---|---|---|
| thin | 65 s | 559,000, 478,000, 536,000 | 308,000, 391,000, 392,000 | 2 of 3 | 2 of 3 |
| fat | 220 s | 651,000, 633,000, 647,000 | 363,000, 386,000, 421,000 | 3 of 3 | 1 of 3 |

Releases are built fat, for a fifth more lookups, though the main job gains nothing clear. `CARGO_PROFILE_RELEASE_LTO=thin` builds sooner.

## What bounds `bench op read`

Cores were idle on both sides, so we looked for something that calls wait for, and found nothing. The load gives each client one thread, so 8 clients can use only 8 of its 12 cores, and they
used 7.1. The rest is the cost of each byte, with no large part:

| Share of its time | TLS | Copies in the process | The kernel's sockets | Reading tmpfs | Checksums | The load's own comparing |
|---|---|---|---|---|---|---|
| client | 19% | 17% | 21% | | 12% | 10% |
| servers | 14% | 5% | 30% | 25% | | |

Runs of 2 s in turn, on a busy machine, with 9 cores for the servers. The variants were a scratch build.

| MB/s | | |
|---|---|---|
| 4 clients on 6 cores, 16 in flight | 5,539 and 4,839 | |
| with two threads for each client | 5,446 and 5,655 | for two fifths more of the load's CPU |
| 6 clients | 5,813 and 5,503 | the servers' cores are then 80% busy |
| 4 clients, 64 in flight | 4,496 and 4,460 | our guess is that the blocks no longer fit the processor's caches |
| 5 clients on 7 cores, with ring | 5,984 to 6,334 | four runs |
| the same with aws-lc, which has AVX-512 for AES | 6,320 to 6,649 | a quarter to a third less time in the cipher |

aws-lc was not taken: some 4%, within the noise between other runs, does not pay for a large C library.

## Where a lookup's time goes

All of this section is from a Xeon virtual machine whose other half was building, without LTO, in runs of a second or a few.

**One call alone takes 280 µs**, and 100 to 120 if the nodes' threads never sleep. It wakes four sleeping cores: the node, its peer, the node again and the
client. So 512 calls in flight could not pass 1.8 million a second even if batches were free. 64 calls of one client take 470 µs. With eight clients
the busiest node sets the pace, so [busy clients are now spread evenly](many-clients.md#a-few-busy-clients).

**Lone frames are sent at once.** A writer gives other tasks a turn so that they can add to its packet, which put each ask and envelope behind all
other work. Now one that has gained nothing by it skips the next eight. That gave about 5% more lookups in four comparisons, which is near the noise.

| Tried and not kept | What it gave |
|---|---|
| Threads that poll and never sleep | a lone call in 0.12 ms for 0.31, `move-hot` with 16 in flight 10,000 a second for 6,800, but only a tenth more lookups, for all the threads' cores |
| Sending the next ask before answering the last batch; 16 answers in a turn | nothing beyond the noise, in six runs each |
| One thread a node | the same lookups for 5 µs each instead of 8, and 12% less CPU in `main.toml`. But a primary node's thread was 90% busy at 220,000 a second |
| Three threads a node | 600,000 lookups a second, at 12 µs each |

## Where the main job's slowest 1% comes from

At 150,000 a second, the tasks that serve connections were about two fifths of the metadata nodes' CPU, and the storage nodes took a fifth of the cluster's.
The profile is flat, and the same lookup costs over twice what it does in a batch. We take that for cold caches.

- **Waiting for a core.** From 150,000 a second on 9 to 11 cores, threads spent about as long queued as running, and a read in the primary wakes three in a row.
- **fjall froze each node for 20 to 36 ms** whenever it changed memtables, since it frees the old one under the lock that every get takes. A trace of context switches
  showed it. The store now holds the last reference (`store/src/disk/memtables.rs`). We saw the freeing move to the flush, but have no run long and quiet enough to show the gain.
- **The first touch of a huge page took 7 ms** on this machine, whose host backs memory only when it is used. That was up to 0.7% of the load's threads' time.

| Tried and not kept | What it gave |
|---|---|
| Short time slices for metadata nodes; storage nodes or fjall's threads at a lower priority | the slowest 1% was 4 to 8 ms with each and without, in six turns each |
| Each metadata node kept to its own cores | a median of 1.7 ms for 2.0, and the same slowest 1% |
| No huge pages | a tenth more CPU, and no shorter waits |
| A thread that touches free memory ahead of its use | other threads' faults all but vanished, for 55 MB a node. The slowest 1% was 13 and 8 ms against 15 and 14 in the primary, and no better elsewhere |

## Not done

- **Our own TLS records.** In `bench op read`, copies were 6% of the storage nodes' time and 17% of the client's, and at most
  two thirds of the client's could go. That does not pay for putting cryptography into this repository.
- **Blocking work on the thread that had work last.** tokio passes it round some 15 threads a node, so their caches were
  guessed to be cold. It was built, and in two runs each of `main.toml` at 200,000 a second no kind of node's CPU differed by 3%.
- **Calls without a timer each.** Timers were about 5% of a client.
- **The relay** took 2 to 3% of all the cluster's CPU in `main.toml`, two thirds of it in the kernel. A round trip of
  60 ms took 61.4 to 66.6 through it, with a median of 62.6 in 30 tries. Its timers round up to a millisecond each way.

## What a lone call costs

With 2,000 clients, each call in a packet of its own, and one thread a node, a lookup cost the servers 47 µs and the client 29
on a busy machine. Over half is the kernel: a write on loopback also receives the packet and wakes its reader. No function of
Tidewater had more than 2%. Only fewer packets can help much, which is why [reads ask a bare majority](confirming-reads.md).
