# Slow nodes

## The problem

A node that ran for a tenth of the time cost far more than a dead one. In a study of `ec2acdd3` at 30,000 calls a second, a dead node cost under 0.5 s, a slow learner 1.7 s and a slow voter 2.7 to 4.8 s. The causes were all in finding out:

- A client left a node only for silence, and came back at any sign of life. Slow answers made it more patient.
- Stalls of 90 ms never reach the voters' timeout of 150. If one did, a second of good behaviour earned the groups back.

On 84 machines, three or four of 36 metadata nodes had lost half of their cores to the host at any time, and those made the whole tail.

The aim: with any one node killed, paused or slowed, no call fails and no read waits over 100 ms. The limit is the time that it takes to tell a late answer from a usual one, which is twice the bound of 10 ms, and one more round trip.

## Reads are hedged

| Option | |
|---|---|
| A shorter timeout for silence | A slow node is not silent. And leaving a node throws away an answer that may be about to come |
| Send each read to the node with the lowest mean wait | A client makes ten calls a second, and knows nothing of a node that it does not use. The read that meets the trouble still waits |
| The study's hedge: after 8 ms, unless a node has said that it is crowded | A slow node says just that, so its readers still waited 4.6 s. And 8 ms is within the usual waits at the peak |
| **Hedge after 20 to 50 ms within a budget, and keep to the winner** | Built (`hedge.rs`). The race is the measurement of recent latency, and costs nothing while all is well |

- **The budget** begins empty, gains a hedge for 32 answers from a node that is not crowded, and holds three. So in a flood hedging ends by itself. A hedge that a node with time to spare wins is free.
  So are those of a client's other open reads, once one has overtaken their node.
- **Going back** takes a greeting, a ticket, and four prompt probes 25 ms apart, on the side. One probe would pass three times in ten at a node that runs for 10 ms in 100.
- **A closed connection** does not end the channel, as the study proposed, because a crowded node closes idle connections and its tickets outlast those. It cuts the next read's delay to 5 ms.
- **A write by datagram** cannot be told from a slow one by its age. From 60 ms on, a probe stands in for it. It leaves only if that is late and the standby's is not.

Both copies of a read carry the time that the client has seen, and only one answer is taken, so P7 needs nothing new. `simulated/slow_nodes.rs` hedges a read to a learner that is cut off from the primary, after a write.
With learners made to read at their own time, it fails with "back in time".

**What the old tests showed of the first version** (`401acc13`):

- It kept the old rule, that a read leaves its node after 120 ms of silence. Where all answers were slow, a read was then sent more than twice. That rule is now a hedge that needs no budget.
- A hedge mended each lost packet after 20 ms, before the channel's own first repeat at 50. So the channel never learnt that it was lossy, and went on without its early repeats. A call that is overtaken now counts as a loss until its answer turns up.

**A budget that began full brought a cluster down.** In `simulated/overload.rs`, 4,000 clients make 0.3 calls a second each over a network that is nearly full. Their savings covered ten seconds of calls, each overtaking brought five probes, and no node
can tell its callers of a queue in the network. Service fell to nothing in the fourth second, before the test's fault. This stayed hidden for as long as nodes called every wait of 20 ms a crowd. The timer of repeats had learnt the same lesson, and says so in a comment.
With an empty budget, and no probes for a write while it is empty (`b4b2791b`), the test serves every call in every second. The two were not tried apart. So a client that has had fewer than 32 answers is hedged only after 120 ms of silence.

## A voter that stutters is deposed

The tests demand that stalls of 100 ms, with 100 ms of running between them, start no election. A noisy host makes those. So the timeout stays at 150 ms, and the sign of a slow voter is how briefly it *runs*:
three halts of 50 ms or more in a row, with at most 30 ms between them. Two guards keep a healthy cluster from that:

- A voter that has halted is asked at every check. Otherwise answers that are merely long on their way would come with gaps.
- No other voter may have halted lately. If several have, the fault is likelier in the observer or the network.

Any suspect that comes back as the same process is handed no group for 5 s. The study's suspicion after 50 ms replaced a paused voter at 60, but had a needless election in a noisy run, which cost 890 ms. It was not built.

## Measured

`scripts/bench-crowd --fault`, 3,000 clients at 40,000 calls a second, six cores for the servers, 4 s of trouble, no LTO, on a machine whose other cores were compiling. One run each, and two where two figures are given. **No call failed, and no answer was wrong.**
The newer build's budget still began full, and the runs were not repeated. It also has the other changes to reads and writes. The hedges and the deposing were not measured apart, except that a learner's rows cannot owe anything to the deposing.

| Longest wait, ms | `stat`, `open`, `list`: `f1cd14a7` | now | Any call: `f1cd14a7` | now |
|---|---|---|---|---|
| Slow voter | 571 | 111, 99 | 1,511 | 514, 572 |
| Paused voter | 281 | 32 | 483 | 394 |
| Killed voter | | 43 | | 270 |
| Slow learner | 1,190 | 96* | 1,189 | 252 |
| Paused learner | 235 | **142** | 441 | 415 |
| Killed learner | | 95* | | 239 |
| Slow storage node | | 78* | | 248 |
| Paused storage node | | 40; **194** for a file's bytes | | 220 |
| Killed storage node | | 92* | | 207 |

\* The generator itself sent its slowest 1% of calls 31 to 47 ms late in these runs.

**No fault was run with 40,000 clients**, or at 70% of the peak. With that many on a quiet machine, no group changed its leader in three runs at 160,000 a second, nor in one at 500,000 that left no core idle. That is 8 s each.

## What stands in the way

- **A read of a shard with an entry in flight waits for its leader**, at every replica, so no hedge helps it. A slow leader holds it for up to 90 ms until it is deposed, and a paused one for the 150 ms of the timeout and the election.
  The one run above met no such read. Two followers that hold the same last entry could conclude that it is committed, but a read under an intent would still need the coordinator.
- **142 ms** is the 120 ms of silence and a hedge, so we take it for a client whose budget the machine's noise had spent. That was not confirmed.
- **A quiet client's first read of bytes** waits 50 ms for a paused mirror and 120 for a paused relay (`contents/volumes.rs`, `contents/latency.rs`), since it has no estimate yet. That is by reading, and fits the 194.
- **A voter that is slow without halting** keeps its groups, though its readers leave. One that returns with cold caches is handed its groups once its log has caught up.

## Not built

- **One handshake for a replica set.** A standby costs each client one more handshake, 5 to 15 s after its start, and until then its reads are not hedged. A ticket for a set would end both, but needs a secret that the nodes share.
- **Replies that name suspects.** A hedge finds a metadata node out in 20 ms, before any voter suspects it. For storage nodes it would mend the 194 ms above, but only after the registry had noticed.
