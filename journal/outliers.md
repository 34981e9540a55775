# A node that is slow, and never stands still

This follows [slow-nodes.md](slow-nodes.md), which deals with nodes that halt.

## The problem

[On 84 machines](where-the-time-goes.md) the tail was two kinds of node that no detector saw:

- A voter whose host took half of its cores kept its 25,000 reads a second at a mean of 151 ms, while its peers took 25. It kept its groups too. Hedges do not help: they end once both nodes are crowded, as they must.
- A voter came back from a power cut with cold caches, got its whole share of readers at once, and deferred 21,000 reads a second. Waits grew by a second each second.

`scripts/bench-crowd --fault starve` now makes the first on one machine: the node runs for 2 ms in every 20. With b0b17178 no group moved, and the longest write of each second took 300 to 700 ms for as long as the fault lasted.

The limit: with a third of the reads on a node that has half of its speed, moving a fifth of that node's clients evens the set out. Leaving it altogether would put 150% on each of the others.

## The options

| | |
|---|---|
| Each client goes by its own recent waits | It makes a few calls a second to one node, and knows nothing of the others. Sampling them would cost a call each |
| Hedge also when both nodes are crowded | That adds load just when there is too much. It brought `simulated/overload.rs` down before |
| The peers judge a node by its answers to their asks | Those come from a socket that never queues behind clients, so they show neither a backlog nor a cold disk |
| **The node compares itself with its peers, and tells its clients** | Built (`metadata/src/outlier/`). The figures of 151 and 25 ms were the nodes' own counts, so no call pays for a new one |

Only the last was built.

- **Two figures**, every 200 ms: the mean wait of lookups, and how late a timer fires. The second is what consensus suffers, and does not depend on who the clients are.
  The timer is set at random, since one of 20 ms would fall in step with a scheduler and never be late.
- **An outlier** takes twice as long as most of its set, and 5 ms more. It asks its peers only while its own figure is above that margin, so a healthy cluster sends nothing.
- **Readers go by lots.** Each client has one of 16, and four spare bits of each reply say how many lots should leave. So the same clients stay away, and the node sets the share: up by two lots in a period, down by one in three.
- **Groups go last**, after a second of late timers, or 2.4 s of slow lookups although the readers have left. One heavy client can make lookups slow wherever it goes, and should not drive the leaders before it.
  Consensus heeds the verdict only while all other voters are willing and reach as many learners.
- **A slow start.** A process that starts beside busy peers sheds all lots but one, and takes them back over 9 s once it has caught up. It takes no group for as long again as catching up took.

A client that stays away used to greet the node over TLS every 3 s. For 4,400 clients that is 1,500 greetings and 6,000 probes a second, at a node that is slow. It now sends one datagram first.

## What failed

**Clients went back without a ticket.** In the simulator a returning voter's share of the lookups was 0, 2, **30**, 10 and 10% in its first five seconds. A refused ticket rests the link for a second, a probe without a channel passes at once,
and so all its old clients were pardoned, and read over TLS, where replies carry no lots. The rule that a client returns only with a ticket had been a comment, and is now code.

**Holding every newcomer's groups back until its readers had returned** failed two tests of `simulated/overload.rs`, whose links are short of packets. With switches, on the test of 1,000 clients, where the node returns in second 8:

| | The collapse begins in second | Served in seconds 20 to 24 |
|---|---|---|
| None of this | 9 | 100% |
| Groups after all readers, 9 s on | 19 | 33% |
| Groups after half of the readers | 14 | 91% |

The collapse comes with the hand-back each time, and waiting only moved it. Commits 40e6cd97 and 465b704c have the two that lost.

**We took that collapse for the writers' dials to the new leader, and that was at most half right.** A voter with 256 clients now takes their occasional writes, however few those are, so nobody dials a leader.
The test of 4,000 clients had been collapsing by itself, 30 s or more after its fault, with this page's changes switched off as well. It served every call in every second on both seeds that we then ran.
But the test of 1,000 still collapses at the hand-back on three seeds of three, and recovers in about 8 s as before.

**Groups went to peers that were starved too.** Beside a flood of large reads that filled the cores, 173 groups changed their leader. We did not trace that, but it is twice one voter's share.
A node now hands over only to peers whose timers are at most 5 ms late. That guard has a unit test, and was not measured.

**The busiest leader of a bulk load took itself for starved.** During a benchmark's set-up on one core its timers were 43 ms late, and its peers' 3 to 4. It handed over, and 3 s later so did the next.
A timer cannot tell a host's load from the node's own. So timers are now compared only with peers that serve readers, whose load is even. A thread that only sleeps could tell the two apart, but the simulator has none.

## Measured

`--fault starve` for 8 s, with 8,000 clients at 29,400 a second on 4 + 4 cores of a busy machine. One run each, and the newer build has other changes too.

| | b0b17178 | Now |
|---|---|---|
| Voter: groups that moved | 0 | 87, in the second second |
| The longest wait in each of the first two seconds, ms | 702, 439 | 818, 849 |
| In each of the other six, where 130 to 150 is usual | 298 to 551 | 155 to 184 |

[With 40,000 clients](troubles-at-full-size.md) only the first second was rough, for a voter and for a learner. The slow start has been seen only in the simulator and with stores in memory, and not with cold caches. Nor has any of this run on separate machines.

## What stands in the way

- A second of late timers must pass before the groups move, and the writes of that second miss their bound.
- A client leaves only for a node where it has a ticket, and gets the second 5 to 15 s after its start.
- A voter that is slow only as a leader, with prompt timers and quick lookups, keeps its groups. So does a starved one in a set that has no readers.

