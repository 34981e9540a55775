# Silence means a stall, never a queue

Half of this rule is built: the servers' half. The clients' half was built, lost, and is only in the history. **[2306](bugs/2306-load-alone-got-writes-refused.md) is still open.**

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

## What limits it

- **The load is short of cores too.** It used 24 to 26 of its 28, at 370 to 640 µs for each call served, against 31 in the main job. A client that is starved finds every node silent.
- The ports had 1.1 cores of the four, and consensus 0.5. Its threads take their share from the ports, which may be why less is served.
- By reading, a port whose backlog is older than 50 ms defers every packet and serves none, and it takes in up to 512 packets for each 96 calls that it takes out. That would explain the seconds with nothing served.
- With the one timeout, half a core went into handshakes, so clients did dial. A read that *fails*, as at a replica that is behind, still goes round its set at once, and with no backoff nothing slowed that. This is a guess: the failures were not counted by kind.

**Our wrong guess** was that the review's run without pings, hedges and fall-backs stood for this design. That run kept the backoff, never left a node at all, and had four calls open for each client, where this has 64.

**Not run:** the rows `write-flood`, `onset`, `calls`, `bytes`, `faults`, `starved`, `cold`, `cut` and `set-down`, and a flood under a limit on memory.
