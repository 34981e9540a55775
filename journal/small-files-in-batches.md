# Small files, in batches

## The problem

A publish of `main.toml` (median 4 KB, mean 20 KB) cost the twelve storage nodes of three regions 20 calls: 7 `WriteBlock`, 9.3 `ConfirmBlock`, 1.6 `CopySpan` and 1.6 `ReadBlock`.
Only 2.3 of those are the writer's. [Earlier](small-files.md) we had decided against calls that carry many spans, since calls that are made together share a packet. But each
still had its future, timers and allocations, and each write and positive confirmation its hop to another thread. The profile was flat: 19% waking threads, 15% hashing, ciphers and copying,
6% the allocator, and a long tail of futures. The aim was 0.8 ms of storage nodes for a publish, at 2,500 a second.

**The roofline**, calculated: nine copies are 200 KB of fresh pages, 380 KB go through TLS and TCP, and 100 KB are hashed. That is about 0.35 ms. The writer's own 2.3 calls cannot wait for company, and add about 0.15.

## What was built

- **One batch for the short spans of all of a node's shards** (`maintenance/batch_copy.rs`), with one call to each node at each of four steps: look, read, write, look. It knows only the case in which all is well.
  A span that meets trouble drops out to the courier. A reader can still join a span's trip, and takes it out of a batch that is slow. The courier's beat of 25 ms is gone. Erasures share calls across shards too.
- **A packed block is confirmed from the index**, where the call arrives. That also serves a user's save, whose blocks a metadata node looks for.
- **A disk's batch is one `pwritev`**, and its thread answers the callers and takes the next batch itself. There was a task in between, and a write for each block.
- **A region too small for a code** no longer has each writer ask for volumes every second.
- **A wait for chores** looks at its shards 6 times a second, not 21, and a scan starts at the first chore that is left, not at the tombstones before it.
- The fingerprint's tables are constant. That matters only to coded spans, and was not timed by itself.

## Measured

Nothing but publishes, 2,500 a second from 300 clients, three regions on tmpfs. Servers and load shared 8 cores, which were full, on a machine with a load average over 200. Builds without LTO, alternately, 6 s each.

| | Before | After |
|---|---|---|
| storage nodes, ms a publish | 1.41, 1.51, 1.54 | **1.16, 1.12, 1.14** |
| metadata nodes, likewise | 1.06, 0.99, 1.01 | 1.26, 1.18, 1.29 |
| calls to storage nodes | 20 | 3.1 |
| calls to metadata nodes for chores and volumes | 0.22 | 0.11 |
| publish in the primary: median, ms | 56, 70, 58 | 24, 40, 21 |
| its slowest 1% | 163, 188, 180 | 100, 164, 88 |
| a lone save in one region: median of six runs' medians; worst slowest 1% | 1.30; 5.5 | 1.26; 3.9 |
| idle, cores of metadata and storage nodes | 0.49, 0.11 | 0.51, 0.12 |

**The aim is missed.** The metadata nodes took up the cores that were freed, since they batch less when they wait less. With so few clients there are no handshakes, which were part of the 2.7 ms that a crowd had shown.
Only the calls tell the changes apart: batches removed 17, and the sample of volumes 0.1. Looking for chores less often gained nothing that we could measure.

What is left: waking threads and other locks of the kernel 20%, the rest of the kernel 27%, BLAKE3 6%, AES 6%, the allocator 7%, copying 4%. We guess that the wake-ups are mostly the writer's three calls, each of which
goes to a blocking thread and back. With one runtime thread in each node instead of two, one run gave 1.04 ms. The next thing to try is io_uring, with the writes and syncs of a batch linked.
In a region of hundreds of nodes, a batch's spans seldom share a node, so there it saves the `CopySpan` and the hops but few other calls.

## Which confirmations P1 needs

P1 is about the writing region. There a close asks again only for blocks that were stored before it began, so a small file needs none. For a user's credential a metadata node asks three, since a user's word is not trusted.
The 9.3 were all for copies, two rounds in each other region, and neither can go.

- **The look before** keeps a span from crossing twice: after a reader has fetched it, after a lost report, and whenever a region is told to do all its chores again.
- **The look after** is needed for "it is copied" to be true. Disk A acknowledges, is rolled back, and compares itself with B and C before those have their blocks. Nobody then notices that A lacks its own.
  An acknowledgement of A that is given after those of B and C rules that out. Skipping it when the writes were quick would rest on a clock.

So as many blocks are confirmed as before, but in 0.4 calls, and each is a lookup in memory.

## Not done, and wrong guesses

- **One sync for a batch.** A script that appends 20 KB and writes a slot on ext4 took 0.72, 0.78 and 0.82 ms with two syncs, and 0.57, 0.88 and 0.96 with one, on a shared virtual disk. On a spinning disk both are three seeks: bytes, table and journal.
  And a boot could no longer tell a torn block that was never acknowledged from one that has rotted. So there are still two.
- **Fewer log entries.** Shards are separate groups, so a report cannot span them. Each region logs at most one entry for a shard in 3 s, which is 0.1 for a publish at this rate and no more entries at any higher one.
  A longer pause would delay `sync --replicated` by as much.
- The first run showed no gain at all: 1.58 ms both ways. A third of the second's samples were in `post_alloc_hook`, which we take for the virtual machine's first touch of its memory. In the runs above it was under 1%, where it was sampled.
- We expected a sixth of the calls to halve the time. They took off a quarter: calls that share a packet were already cheap.

## Draining a backlog

`scripts/bench-keeper drain --mbit 160` stops the copying for 30 s while writers fill 70% of a link of 150 ms, and go on. With no overhead the backlog would be down to 3 s of writing after 63 s. One run each:

| Files of | Seconds | Of the link |
|---|---|---|
| 20 KB, before batches | 75 | 99% |
| 20 KB, first batches | 106 | 91% |
| the same twice more, on a busier machine | did not drain | about 60% |
| 20 KB, one source for a batch: two runs at once, on a busy machine | 8 and 21 s of writing were left at 102 s, when they were stopped | 88%, 82%; 100% in the last 35 s |
| 2 MB | 87 | 93% |
| 20 MB | 135 | 81% |

The first batches could leave the link idle, though in a fourth run they filled it for the 42 s that it lasted. Each read from all eight nodes of the origin, over four times as many connections as single reads
had used, and the link dropped half of all packets. We take it that every batch waited for the most starved connection. So in a backlog a batch now has one source, and reads use one connection.
The runs are too few and too noisy to prove that cause, or that batches are as good here as single reads were.

### Later: the end of the drain

A timeline showed the link full for the first minute, and then 75 to 94% used while 5 to 14 s of writing were left. At 70% each idle second costs more than three.
We take it that the remaining queues were on a few starved connections, and that each new batch, no longer counted as a backlog, read from all nodes and waited behind the worst.

These are `drain --mbit 80 --file-bytes 10000`, which has as many files in half the memory. The least possible is 63 s. The load average was 130 to 430, so the runs differ by more than the code does.
The switches are in "Experiment: read each short span from the copy with the shortest queue, with switches".

| | Seconds | Of the link |
|---|---|---|
| before | 94 | 93% |
| each span from the copy with the shortest queue (a development build) | 92 | 93% |
| that, and another connection for each MB in a queue (the same, at the highest load) | 137 | 81% |
| **that, batches of 1 MiB, and one source for a batch while any queue is long** | 80; 86 | 97%; 95% |
| 06cc586 | not while the writers lasted | 62% |

We had expected the shortest queue to be enough by itself, and it gained nothing. The other two changes were not timed apart. The run of 06cc586 says more of the machine than of that release.
With files of 20 KB at 160 Mbit/s and a backlog of 15 s, one run each gave 41 s before and 40 after, of 28 at best. **So the 75 s are not shown to be back.**
The first 2 to 4 s after the nodes wake go unused too, which costs up to 12 s.

## A crash that the simulator found

Writing a disk's batch in one call took the place of its first block, and a segment with a damaged table can have none to evacuate. The storage node then panicked, in seed 1000000060. An empty batch now writes nothing.
