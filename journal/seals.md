# Seals instead of ticks

Another region reads at a time that all 256 shards have reached, and holds the answer to a write until they have passed it. So
the time of idle shards has to move, every 10 ms or so while anyone is writing from there.

## The problem

The design moved it with *ticks*, which are empty log entries. That is 25,600 entries a second on nine replicas, each appended,
acknowledged, committed, written twice by a learner, applied and flushed. The [baseline](baseline.md) kept 10 cores busy at 20,000 calls a
second, of which 260 were writes. A long cut also left a region with hundreds of thousands of ticks to catch up on.

## The options

- **Fewer ticks.** A remote write waits for the next one, and has only 50 ms to spare.
- **Fewer logs**, each carrying many shards. That removes every cost of a group at once, and needs no new protocol. But a log is
  what moves between machines, so a cluster could never grow beyond its first number of logs unless logs could be split. At the
  user's size a node leads about five shards anyway. We did not build it.
- **Sealing a time**, as CockroachDB closes one: the leader promises that every entry after some index will be later. Theirs rests
  on leases. Ours is upheld by a majority, each of which has its clock on its disk first, so it needs no bound on any clock.

We built the last. A round is still a few small messages for each group, but they touch no log and no state, and a node makes one
write for all of them. A learner keeps its seals in the log's header, since it may show only what it would show again after a power cut.

Two things came with it:

- Leaders seal at the same multiples of 10 ms, for 300 ms after they are asked. Before, each forwarded write told every node of the
  primary, up to 200 times a second.
- What a leader has for a learner gathers for 10 ms, or until the next seal. No commit waits for a learner, and its mark moves
  only with seals.

Both have since been [replaced](rounds.md), as have the messages for each group.

## What was measured

With this and [one confirmation for all groups](confirming-reads.md), `main.toml` at a tenth of its tree kept every bound at 40,000 calls a
second on 6.8 of 9 cores, in one run. The baseline took 12.5 to 13.2 of 16. The two changes were not timed apart.

## How it is tested

The test machine of `consensus` notes every time that any replica shows, and fails if an entry is ever applied at or before it. That
runs under all of its random faults. `tests/seals.rs` has the cases that make the protocol necessary.

At first `status` reported the sealed time, and 17 of 1,000 seeds said that a replica never caught up: it had missed the last seal, and a cluster of one region
makes no more unless someone waits. `status` reports the log time again, which all replicas agree on.
