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

The collapse comes with the hand-back each time, so we take it for the writers' dials to the new leader. Waiting only moved it to where the node had less room. It was there before, and is still not mended:
an occasional writer should go through the node that it has a connection to, also where too few write for the [write port](write-port.md).
Commits 40e6cd97 and 465b704c have the two that lost.

