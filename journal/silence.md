# Silence means a stall, never a queue

The servers' half of this rule is below. The clients' half was built twice. The first lost. [The second](#patience-beside-the-backoff) is in the product, together with [receipts](receipts.md), which has the later figures. "As it is now" below means the pools alone.

## The problem

Consensus, handshakes and pongs waited in one run queue with every call. So a busy node fell silent, and its peers and clients answered that with more work: elections ([5003](bugs/5003-busy-voter-was-deposed-as-one-that-stutters.md)), dials ([5004](bugs/5004-large-reads-got-other-users-writes-refused.md)) and pings.

## The servers' half

A node has three *pools*, each a runtime of its own: calls, consensus and handshakes. The kernel shares the cores among them.

- A server cannot tell at a handshake what a connection is for. So a session moves to the pool of consensus at its first envelope or ask, and its socket moves to the runtime that polls it. The wire is unchanged.
- A pong on the link of consensus counts as a sign of life for the calls to that node too.
- If the pool of calls gets through no task for a second, the driver stops and no ping is answered, as in a pause. At first only the driver stopped, and the simulator showed a write waiting 6 s for a node that still sent pongs.
- A node compares itself with its peers by a timer in the pool of handshakes. Among the calls, or beside the driver, the timer would be late from the node's own work.

Not built: a fourth pool for the calls of other nodes. Forwarded writes are the load itself.

## The clients' half, which lost

It is in "Experiment: one timeout in place of early pings, dials and the backoff". A late datagram caused only probes and one hedge. One timeout of 0.9 to 1.1 s pinged, dialed or left the node. The lag, the gaps between packets, the backoff and the early leaving of a write's node were deleted.
"Experiment: a switch that serves deferred callers by appointment" has a port serve those who come back on time first, so that no client loses the lottery for 30 s.

It failed 8 of the simulator's 380 scenarios. Two of those only demand the old times. But a thousand clients on links that are short of packets never got over a leader's death, and a quiet client behind a new firewall went on waiting at each read. **So the backoff cannot simply go, and the probing has a bug.**

## With 40,000 clients

A quiet virtual machine of 32 EPYC cores, three regions, release builds, a fifth of the tree. **Each figure is of one run.** No answer was wrong in any run that ended.

| | b8b6e82a | With the pools | And the one timeout |
|---|---|---|---|
| The main job, 200,000 a second on 16 cores: `stat`, median and slowest 1%, ms | 3.0; 9.8 | 2.9; 5.0 | |
| The metadata nodes' time for a call, µs | 39.5 | 36.4 | |
| 70,000 a second on 4 cores, 3 s after the clients' first calls: served | 71,850 | 86,981, of a backlog | **28,021**, and 8,198 failed |
| Its median `stat`, ms | 8 | **315** | 12,140 |
| Cores in handshakes | | 0.02 | **0.50** |
| 270,000 a second for 10 s, over 45,000, on 4 cores: served until the backlog is gone | 86,500 | **40,800** | did not end in 150 s, with or without appointments |
| Calls that failed | 898,719 | 876,910 | |
| Writes unknown; refused | 34,286; 3,021 | **7,806; 100** | |
| Groups that changed their leader | 78 | **0** | |
| Requests for each call served | 2.7 | **8.6** | |
| `status` in the flood | names nodes as down | names nodes as down | |
| The largest metadata node, MB | 1,897 | 1,871 | |

Four cores are at their capacity between 70,000 and 80,000 a second: b8b6e82a served 79,060 of 90,000, and 17,473 of 30,000 with ten times the writes. So that flood is 3.5 times the capacity.

Thousands served in each second of the flood, from its start:

- b8b6e82a: 19, 1, 10, 19, 19, 45, 66, 51, 74, 114, then about 110 for 17 s, and 30 for good, with the primary down.
- With the pools: 16, 0, 0, 0, 9, 41, 31, 28, 40, 39, then 20 to 90, and 35 at the end.

## Patience beside the backoff

"Wait about a second before a crowd pings, dials or leaves a node" deletes nothing. A silent node is left after 0.9 to 1.1 s, no late datagram has it pinged before 700 ms, and a deferred packet counts as one call of a port's round. The three were not measured apart.

225,000 a second for 10 s over 37,500, which is three times the capacity of the four cores. The first two columns ran in turn. The others are single runs of earlier builds.

| | b8b6e82a, three runs | Pools and patience, three runs | The same with no jitter | The pools alone, **as it is now** | Patience, and the newest packet first |
|---|---|---|---|---|---|
| Calls that failed | 19,717; 233,982; 546,702 | **1,067; 1,306**; 692,345 | 1,251 | 414,429 | 167,137 |
| Writes unknown | 995; 15,569; 19,514 | **0; 0**; 14,003 | 0 | 5,312 | 23,173 |
| Writes refused | 16; 34; 117 | **0; 0**; 1,254 | 0 | 222 | 1,185 |
| Groups that changed their leader | 299; 246; 252 | 0; 0; 0 | 0 | 0 | 0 |
| Thousands served a second, until the backlog is gone | 91; 73; 86 | 112; 109; 47 | 138 | 56 | 44 |
| The same, in the flood's own 10 s | 107; 42; 31 | 47; 53; 2 | 56 | 3 | 25 |
| Over after, s | never | 28; 27; never | 27 | never | never |
| `status` names a node as down | yes | no | no | yes | yes |
| The cores waited for their host, s | 9; 3; 1 | 37; 13; **104** | 1 | 2 | 6 |

"Never" is 32 s or more. `check` was clean after the runs of the first two columns. In the third run with patience the host took cores away, so it may say little, but it does show that a collapse is still possible.
**The pools alone serve less in a flood than b8b6e82a did**, in both of their runs, and leave fewer writes unknown than its median. Every run but the last column's had a second with next to nothing served at the onset, so none meets the aim of 80% throughout.

Serving every fourth packet from the young end of a stale backlog did remove those seconds, and was far worse overall. We suppose that it slows the deferring, and that those who are served come straight back. It is in "Experiment: later pings and leaving beside the backoff, and the newest packet first".

Patience also does not mend the row `onset`, with nine nodes on two cores: 597,638 calls failed or were never sent, and 2,040 writes ended as unknown, in one run.

**What it lacked.** A new firewall cost two reads 1.4 s each, since the attempt ran out before the channel was closed. The gaps between repeats now count from the first repeat. And a client that left a silent node asked for the map only after its call was answered, which lost it the cluster in `a_client_that_makes_calls_outlives_every_node_that_it_began_with`. It now asks with the dial.

## The main job, and faults

200,000 a second on 16 cores, in the same turns. The build with patience has all other changes of that day too.

| | b8b6e82a | Pools and patience |
|---|---|---|
| `stat`, median, ms | 2.9; 2.9; 2.9 | 3.0; 3.2; **16** |
| Its slowest 1% | 8.7; 5.3; 5.4 | 5.5; 10.2; **982** |
| Bounds missed | 1; 0; 0 | 0; 8; 33 |
| The metadata nodes' time for a call, µs | 38.9; 36.3; 39.3 | 39.4; 41.1; 43.5 |
| The largest metadata node, MB | 1,878; 1,730; 1,807 | 2,165; 2,234; 2,191 |

No call failed. The waits for the host are those of the table above, and fell mostly on the new build. So a cost of up to 6% in time for a call can be neither shown nor ruled out. A node takes about a fifth more memory, for a reason that was not looked into.

With the pools alone, one run each:

- `faults`: no call failed, and the longest wait was 645 ms. A write waited at most 276 ms beyond its round trip for a killed voter, 449 for a paused one and 545 for a slow one, against [318, 332 and 447](troubles-at-full-size.md). Lookups waited up to 190 ms, against 68.
- `voters`: 5,961 moves a second, with no leader lost and none unknown. The review had 3,431, 1,916 and 2,116 on a busier machine.
- `readers`: 2,288 MB a second, the other user's puts took 0.4 to 1.0 s, and `status` said OK.

## What limits it

- **The load is short of cores too.** It used 24 to 26 of its 28, at 370 to 640 µs for each call served, against 31 in the main job. A client that is starved finds every node silent.
- The ports had 1.1 cores of the four, and consensus 0.5. Its threads take their share from the ports, which may be why less is served.
- By reading, a port whose backlog is older than 50 ms defers every packet and serves none, and it takes in up to 512 packets for each 96 calls that it takes out. That would explain the seconds with nothing served.
- With the one timeout, half a core went into handshakes, so clients did dial. A read that *fails*, as at a replica that is behind, still goes round its set at once, and with no backoff nothing slowed that. This is a guess: the failures were not counted by kind.

**Our wrong guess** was that the review's run without pings, hedges and fall-backs stood for this design. That run kept the backoff, never left a node at all, and had four calls open for each client, where this has 64.

**Not run:** the rows `write-flood`, `calls`, `bytes`, `starved`, `cold`, `cut` and `set-down`, and a flood under a limit on memory.
