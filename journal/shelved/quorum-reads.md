# A read in one round trip

**Verdict.** Dropped. It had three bugs of stale reads, helps only the primary, and spends the servers' time, which is what is short.

What follows describes commit `c15dc10`, not today's code.

## The problem

A linearizable read in the primary takes two round trips in a row: from the client to a replica, and from there to another voter ([confirming-reads](../confirming-reads.md)).
We were told that a `stat` takes 7 ms on separate machines. Leases would need a clock.

## How it works

With `mount --quorum-reads`, or `Client::reading_by_quorum`, the client asks a majority of the voters itself, at the same moment as it sends a *tentative* read to one of them. `client/quorum.rs` says when the answer stands.
If it does not, as when a write is in flight on that shard, the read is made again in the usual way, which makes three round trips.

In the simulator it takes one round trip where the usual read takes two, also while a voter is paused. One client in three of each seed reads this way.

## Three bugs in the first version

Each let the replica answer from a state that the votes did not vouch for.

- A read that first missed the cache went on from the state that it had first seen, and so took an intent that came between for one that was later than the call. We found this by reading. A tentative read now starts afresh, and one that has to wait is confirmed as usual.
- A node resolves a path after the votes were given, so the path could be newer than the shard's state: seeds listed a directory at a time when it had not been there. A read by such a path is now confirmed as usual.
- A read by path goes to the shard that its names suggest, and so did the call for votes. But the node answers from the shard that the directory is on, which after a move is another. A voter that lagged
  then denied a file that had been saved. The suite's seeds missed it, and seed 10 showed it once *every* client read by quorum. Such an answer no longer stands.

## Measured on separate machines

One thread calls `stat` on 20 files in turn, six names deep, through one mount in the primary of an idle cluster. Three voters and the mount each have a virtual machine, and a bare UDP echo between them takes 2.1 ms.
The build is `a1f4112` without LTO, so it lacks the third fix above. Each has two runs of 8 s, taken in turn. CPU time is of the three voters together, which use 0.21 cores when idle.

| Mount | Median, ms | Slowest 1% | Mean | Voters' cores | Their CPU for each `stat`, above idle |
|---|---|---|---|---|---|
| default | 4.9, 7.3 | 9.5, 15.2 | 5.2, 7.6 | 0.34, 0.41 | 0.67, 1.52 ms |
| `--quorum-reads` | 3.3, 3.4 | 7.8, 7.3 | 3.6, 3.6 | 0.40, 0.41 | 0.67, 0.72 ms |
| `--cache 250ms` | 0.004, 0.003 | 10.9, 11.7 | 0.28, 0.36 | 0.38, 0.39 | 0.05, 0.06 ms |

On other machines, in runs of 4 s, the medians were 4.3 and 6.2 by default, and 2.7 and 2.6 by quorum. So a quorum read saves a third to a half of a lone read's wait, and costs idle voters no more.
We do not know why the default's second run was slower both times. Busy voters were measured only on one machine, below: there the usual reads share one confirmation, and these share nothing.
With the cache, the slowest 1% are the calls that find their entry expired, and they took longer than a `stat` without it.

## Measured on one machine

`bench run workloads/main.toml --scale 0.01`, with and without `--quorum-reads` in turn, on one region of three voters with 16 cores of a quiet machine. Closed loop, one call in flight for each client, runs of 2 s with no warm-up.
The build is `fb4a2d4` with thin LTO, so it lacks the third fix too. CPU time is all that the voters used while the command ran, idling and the mix's writes included, over its calls.

| Clients | Reads | Calls a second | `stat`, median in µs | Slowest 1% | Voters' µs a call | Requests a call |
|---|---|---|---|---|---|---|
| 1 | default | 2,615; 2,838; 2,590 | 340; 315; 344 | 753; 728; 757 | 417; 352; 403 | 1.02 |
| 1 | by quorum | 4,658; 4,536; 5,044 | 182; 186; 166 | 435; 503; 408 | 243; 249; 232 | 3.0 |
| 64 | default | 81,505 | 713 | 1,435 | 60 | 1.02 |
| 64 | by quorum | 94,024 | 583 | 1,553 | 91 | 3.0 |

A lone read takes about half as long. With 64 clients, in one run each, a call costs the voters half as much again.
