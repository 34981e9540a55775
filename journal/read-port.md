# A read port that runs to completion

## The problem

A lookup from one of many quiet clients cost a metadata node 60 µs, and the same lookup from a few busy clients 9. A profile put 50 of the 60 in the transport: a socket,
a task, a wake-up and an acknowledgement for each call. A bare UDP server, with encryption and one confirmation for each batch, needed 7 to 8 µs, of which 6 were the kernel's.
An earlier attempt moved reads to UDP and kept the async handlers, and got only from 96 µs to between 52 and 88 for the whole mix. So the handlers had to leave the path too. The goal was 12 µs.

## The design

**The rules never wait.** `Read::step` (`metadata/src/reads/rules.rs`) gives the answer or names an obstacle: unconfirmed, an intent or an unapplied entry, a cold row, a long listing, a user's
read of the past. The handler for connections waits each out and steps again. The port waits out only the first two, by looking again in later rounds: up to 50 ms for a confirmation, and 3 ms for an intent or the mark. Anything else
starts afresh in the handler, under the user's budget and turns, and is answered by datagram. Starting afresh is safe because a read changes nothing. In the main job 0.6 to 1.0% of the calls were handed over.

**One confirmation for a batch.** A call takes the number of the next ask, so the argument of `consensus/src/reads/standing.rs` is unchanged, and both kinds of reader use one `Asks::judge`. Peers' port threads answer asks
on a socket that no client is told of. A learner reads its mark and lease once for each batch, after receiving it. If voters cannot send each other datagrams, the first few reads wait 50 ms, and the rest go to the handler at once.

**One socket for all threads, not one each.** With `SO_REUSEPORT` the kernel spreads clients over all threads whatever the load, so batches shrink and each thread sends its own asks. With one queue the first thread does all that it can,
and wakes the next only when it has a backlog. We did not build the other, and have not measured where one socket stops scaling.

**A crowd gathers, and nobody else does.** A fixed tick would slow a lone caller and busy clients, who wait for each answer. So rounds are 1 ms apart only while 32 or more callers in 10 ms make under two calls each.
The price: a busy client that shares a node with a crowd waits for the rounds too.

**Shedding is by time.** A small socket buffer was the prototype's bound, but it would also drop a burst that gathers while the thread waits for a core. So the buffer is large, and a backlog may last 100 ms at first and 5 ms from then on.
The excess is dropped after it is decrypted, not before. That costs more, but only then is its user known, and each user keeps a share.

**One probe for a path.** Known paths are keyed by the whole path, where each name used to take a probe. An entry takes about 370 bytes instead of 190. A miss is traced on the port's thread if the node has the coordinator. This was not timed by itself.

## Figures

All are from a build without LTO, on 8 cores of a virtual machine whose other 24 had a load average of 130 to 260. The kernel's part alone took 9 to 11 µs there, against 6 in the prototype's runs.
Each is the CPU time of the port's threads for a call, with 6,000 clients and every answer checked.

| Lookups only, three voters on three cores, 90,000 a second | µs, four alternating spells of 0.7 s |
|---|---|
| No gathering | 17.7, 18.3, 19.6, 19.9 |
| Rounds 0.5 ms apart | 18.5, 15.4, 16.6, 16.1 |
| **Rounds 1 ms apart** | **15.4, 13.9, 14.2, 14.3** |
| 0.5 ms, one `sendmsg` for each reply in place of `sendmmsg` | 16.8, 14.9, 16.2, 16.0 |
| 0.5 ms, without prefetching the batch's keys | 15.1, 17.1, 16.4, 15.4 |

A last spell of 2.5 s in the last setting gave 18.8, and an earlier run 21, so the machine's noise is as large as most differences. That run's slowest 1% waited 43 ms. **So 12 µs was not shown.**
Half of the time is the kernel's, which puts the port at about twice its floor. The other half is flat, and mostly cache misses: the caches of paths and rows 11%, the ticket and its role 4%, allocation 3%, confirming 3%, AES 3%.

With the whole mix at only 3,400 calls a second for each of nine nodes on five cores, a call cost 34 µs at a learner and 43 at a voter, with five calls a round and listings not yet kept encoded. The port is cheap only when its batches are large.

| Closed loop, lookups a second, two alternating runs | Before | With datagrams |
|---|---|---|
| One call at a time (median wait) | 4,667, 4,667 (202, 200 µs) | 4,305, 4,907 (205, 191 µs) |
| 64 clients, one call each | 107,000, 112,000 | 200,000, 235,000 |
| 6 clients, 64 calls each | 455,000, 522,000 | 612,000, 603,000 |
| 6 clients, 256 calls each | 539,000, 605,000 | **489,000, 444,000** |

In the last row each client sends 96 calls as datagrams and the rest over TLS, which we take for the cause.

## What failed, and wrong guesses

- **Repeating a late ask every 2 ms.** On simulated machines that take in 2,000 packets a second, the repeats and their answers were enough to fill the queue, and a crowd was served 0 to 30% for 20 s with no node dead.
  Repeats now come when an ask's age has doubled, and the period follows the round trip. Clients' repeats had a part in it too.
- **Prefetching** the keys of a batch gained nothing that we could measure, and needed a copy of each packet. It is in the commit "Send a round's replies in one system call, and prefetch a batch's keys", and was removed.
- **`sendmmsg`** gained nothing measurable either: a system call takes 0.2 µs here. It stays for machines whose mitigations make one dearer.
- A read that was handed over counted twice among its shard's reads, which a test of the metrics caught.
- We expected a lone call to get faster. It still takes four wake-ups, and takes as long as before.
- The first test of sharing an ask assumed that 30 calls sent together arrive together. The simulated network spreads them out, and 6 asks left where it allowed 4. It now lets them gather at a paused node, with the same bound.

## Not tried

A lower priority for the helper threads, so that a flood cannot starve consensus; it risks a starved thread holding a shard's lock. Decoding a call without allocating: a lookup by path still makes three small vectors.
A fixed port for asks, which firewalls would like: a connected socket for each peer could share the node's number.

## Tests

`testing/simulator/tests/simulated/read_port.rs` compares the port's answers with a connection's, and cuts off, pauses and restarts voters and learners. It catches the planted `JoinEarlierBatch`, in which a call counts an ask that left before it came.
The seeds use the port too, since clients do. `fuzz/targets/port.rs` sends it damaged calls and packets; it compiles, and has yet to be run.
In `paths/known.rs`, links of different times can no longer be mixed, so the test of mixing them became `links_from_different_times_never_make_a_path`, and the test of dropping a link now drops a path.
