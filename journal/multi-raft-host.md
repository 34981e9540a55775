# Heartbeats, elections, reads and snapshots for 258 groups

## The problem

A node holds 258 groups, must be idle under 5% of a core, must fail over in well under a second, and is to serve a
million linearizable reads a second on machines where packets are the limit. We were told that the `raft` crate's
own reads can be stale after a duplicated message, and that its protobuf decoder can be crashed.

So we use its `Raft` type for what is hard to get right (log matching, commits, votes, changes of members) and
nothing else: no ticks, heartbeats, `Ready`, read index or snapshots. We built no version with those, so there is
no measurement of the other side.

## Beats belong to nodes

Ticking each group costs a heartbeat and an answer for each group and peer. Letting idle groups sleep costs nothing,
but a follower can then miss that its leader has stepped down while the leader's node lives on. We took the middle:
one envelope to each peer every 100 ms, with a few bytes for each group led (term, commit) and no answer. The same
message announces each commit, so a lost announcement is repaired by the next beat. Raft's own heartbeat would
also have been dangerous: its commit index is not checked against the log, and panics a follower with an old disk.

Timers count pulses that the node was awake for. A pause of the whole machine therefore starts no election.

## Voters stand in turn

All of a dead node's groups time out together, 400 ms after its last beat. With random timeouts some of 86 groups
would split their votes, and the longest wait is what counts. Instead each group has an order of succession, and
live voters stand 100 ms apart in that order. The same order says who should lead. It comes from the group's
number times the golden ratio, since `number % voters` is constant when shards are dealt out to three replica sets.

A leader that hands over parks new proposals, finishes those it has, and then points the parked ones at the winner.

Two wrong guesses. A leader whose disk hung could never hand over, because it waited to answer its proposers. And
handing a group to any node that was caught up *in that group* went badly under load: while the node caught up in
the others, 2 to 10 of 256 shards had no leader at each look, and a call waited 976 ms. Now a node that lags anywhere
is handed nothing. In a run after that (an emptied node, so not quite the same case) no look found a shard without
a leader, and the longest wait was 244 ms.

## Any member confirms a read in one round trip

A follower that asks the leader, who then asks a majority, takes two round trips. Instead the reader itself asks
the leader for its commit index and enough others for their terms (`reads/mod.rs` has the argument). It asks
only a bare majority, and the rest after 50 ms. The questions of all groups share the turn's envelopes.

## Snapshots are pulled

The receiver asks for the chunk after a key, from a frozen view of the store. It alone knows how many snapshots it
is taking and how fast its disk is, and the sender needs no timers but an expiry. One chunk is in flight for each
group, so a single large group gets 2 MiB a round trip. In virtual time 256 small groups cross a 150 ms link in
under 3 s. The log is not cut past a snapshot in progress, or past a live follower that is catching up from it:
otherwise a busy group would need snapshots for ever. (A full ring broke that rule: see [catching-up](catching-up.md), which replaces it.)

Only the leader keeps its log like that. We had overlooked that leaderships move back to a restarted node at just the
time when others are taking snapshots (`simulator-bugs.md`, 15). So a leader now stays while anyone depends on its log,
unless it must go. If it does go, the receiver drops its snapshot as soon as the next leader's log is known not to reach
it. We could instead have every voter keep its log for the receiver. That would save the first snapshot too, but only
when the old leader lives on, and it needs a new message and an expiry on each voter.

## Catching up after a cut

An audit saw writes from the north hang for 12 s after a cut of 38 s had healed. Such a write waits until its region's mark has
passed it, so until *every* shard has caught up. A cut of an idle cluster did not show it: writes were back in 0.7 s. It takes
recursive listings in the primary, each of which makes all 256 shards log a tick. A leader freed entries as soon as the followers
*in touch* had them, so it then read them back one at a time, for each of six learners, and those reads led its profile.

A leader now keeps them for followers that are away too: up to the same 512 KiB a group, and only while its log reaches them.

| Real processes, at a load average of 70 to 110 on 32 cores | Before | After |
|---|---|---|
| From the heal to the north's first write, each run | 6.4, 9.9, 10.4, 12.8, 16.1 s | 2.0, 5.8, 6.5, 6.7 s |
| One voter's CPU time meanwhile | 4.9 s | 1.7 and 2.5 s |
| Its memory at the end of the cut | 169 MB | 233 and 234 MB |

That only halves the wait. Each learner still spends about 1.9 s of CPU time catching up, and our guess is that the rest is that
time on a crowded machine. Logging fewer ticks, or sending a snapshot where that is smaller than the log, would remove it.

## Measured

Real processes on one 32-core machine that other work kept at a load average of 100 to 400, so the rates say little.

| | |
|---|---|
| Three idle nodes, 256 shards, the server's ticks included | 1.7 to 2.4% of a core and 50 to 53 MB each |
| Longest wait under load, five voters, after `kill -9` and after `SIGSTOP` (one run each) | 586 ms and 600 ms |
| An emptied node with about 2 million files, under load, until it leads its share again | 8 to 12 s |

In a profile of creates the store's lookups, memtable and compactions lead, and no function of the host reaches 1%.

## What will limit it

One task steps and applies all of a node's groups, on the runtime that also serves clients. A machine's read that
misses the caches blocks that task. A profile did ask for it later, and entries are now [applied on other threads](applying.md).
