# Shedding, and a client with three mechanisms

**Verdict.** The server's half is to be ported with changes. The client's is to be rebuilt: on links that are short of packets it served half of what the old client did.

What follows describes commit `c15dc10`, not today's code.

docs/design/timeouts.md (in `c15dc10`) says how it works.

## The problem

We were told that a cluster which was only busy refused 55,000 writes, as if its primary were cut off. To repeat that, the simulator got machines with one core, on which
a call costs 1 ms and a refusal a quarter of that. With three times the peak offered in the primary, the first write from another region ended as "outcome unknown" after 6.9 s.
Heartbeats and the other region's reports were tasks like any other, and waited behind every client.

## Priority

| | |
|---|---|
| A second runtime for clients | Not built. The simulator could not test it, and it does not tell how long a call has waited. |
| A semaphore that each connection takes when it wakes | Not built. Every connection is still in tokio's queue first, and it costs a second poll. |
| **Holding back the wake-up** | Built. tokio never sees more than a few clients, and the time in line is the queue time that CoDel needs. |

With that and the shedding below, the test passes, and every write takes under 400 ms. A second queue, for reading, lets begun calls finish first.

## What to do about a standing queue

Turning calls away one by one cannot meet the goal. At three times the peak, and a quarter of the cost for a refusal, it serves a third of the peak. The calls must stay in their clients.
So a refusal asks for a pause, and the node lengthens the pauses until it refuses about one call in 33.

Measured in the simulator: 300 clients offer 9,000 calls a second to three nodes that can serve 3,000. Calls served a second, two seeds each:

| | The first second | Later | 8 s in all |
|---|---|---|---|
| Pauses double from 10 ms. A bucket of tokens, as in gRPC | 1,180 | 2,750 | 2,530 |
| The first pause follows the wait. A read may go to another replica | 1,240 | 2,860 | 2,650 |
| The budget is a window that a refusal cuts to one | 2,120 | 2,790 | 2,700 |
| A replica that has lately refused is not tried, and the window grows by a quarter | | 2,860 | 2,790 |

In the last row the slowest 1% of what is served later takes 83 ms, and what is not served is told within 100 ms. Callers who wait out the overload get 2,770 a second.
A user with a thirtieth of the flooder's rate, on the same clients, has no call fail, and waits 400 ms at most.

On 24 seeds the margins were thin at first: that user waited up to 640 ms, and up to 68 calls failed after a leader's death. Once answers were 150 ms late, serving the clients' probes kept a node busy by itself, so a
probe that has queued is now refused. Shedding also begins sooner, with half the first pause. The longest waits are then 285 and 639 ms, and no call fails.

**Wrong guesses.**

- *That the first second was a matter of tuning.* Six settings of the controller gave 1,150 to 1,520. The frames showed a storm of retries: every client began the flood with a full bucket, and spent it on the other replicas.
- *That a client should never leave a node for being busy.* After a death, chance gave one of the four survivors more than it could serve, and 470 calls failed while the others had room.
- *That a user's weight is what that user is served.* While the flooder was refused everything, the modest user became the heaviest, and waited 2.6 s. It is now what the user asks for, squared.
- *That writes could be shed like reads.* A write has no other replica to go to, and one waited 1.5 s on a node whose reads were being shed.
- *That one policy suits all callers.* A mount's callers are blocked, and want to wait. An open loop's calls pile up. Nothing inside the client tells the two apart, so the caller says.

**A miss**, measured before that last change. 1,500 clients that start in one instant, with three seconds of the cluster's work between them, are all served after 5.5 s. The last refusal comes at 3.5 s, and may ask for 2 s.

## Real processes

`scripts/bench-crowd --server-cores 4 --clients 10000 --scale 0.05` on a quiet machine, one run each. The 21 servers then share four cores, and have none idle at 28,000 a second. No answer was wrong, and no write was refused as if cut off.

| Offered | Served | `stat`, median / slowest 1% |
|---|---|---|
| 30,000 | 29,900 | 9 / 94 ms |
| 40,000 | 39,500 | 8 / 114 ms |
| 50,000 | 44,100 | 16 / 239 ms |
| 40,000, and 120,000 for 7 s | 37,900 in those 7 s | 27 / 334 ms |

At 28,000, with no core idle, a leader's death or pause cost up to 3.2 s and failed 1.6 to 4.4% of the calls. All 10,000 clients starting in one second took 9 s to get back to normal.

Then with eight cores for the servers, and the last change above. They served 80,000 and 100,000 a second, with a slowest 1% of 25 and 17 ms, but gave up 1,508 and 23,310 calls for overload, warm-up included.

| | | |
|---|---|---|
| 56,000, and the coordinator's leader killed | longest wait 450 ms, and 623 ms after its cold return | no call failed |
| The same, and paused | 780 ms | no call failed |
| 50,000, and 300,000 for 7 s | **59,700 served**, rising from 52,000 to 69,000. Waits of up to 3.5 s in the first four seconds, and then 342 ms | normal 2 s after |
| 10,000, while another user offers 190,000 | all served, but the slowest 1% of `stat` took **81 ms**, and the longest call 522 ms | no call failed |

**Both floods miss their goals.** The first serves 60 to 75% of the peak, where the simulator serves 93%. We have not found out why. The simulator charges nothing for a handshake, and a read that goes to another replica
may need one. And the servers share their cores, so one user's flood takes time from the other's in the kernel, where no queue of ours decides. A flood from a few clients is not shed at all: they never fill the run queue.

## The client's rules of thumb

Gone: lag and the gaps between packets, with every multiple of it; the slowest recent answer; spreading by `TakeNumber`; and the separate pauses. Kept: the four that keep the map fresh, the bounds
on queues, and what tells a starved bulk connection from a dead node, which has tests in `narrow_links.rs`. A client's connection still hangs up and redials later than a node's. We did not measure that rule's absence.

The absence of lag does show where packets are short. `scripts/bench-packets`, one run each on a quiet machine, against [the earlier figures](../overload.md#a-crowd-of-quiet-clients):

| | With lag | Now |
|---|---|---|
| 30,000 a second offered to links that are full at 12,000 | 30,000 served, with a median of about 1 s | **15,500**, with a median of 1.6 s and no collapse |
| 8,000 offered, and a leader killed | 4 to 22 calls failed, and 2 or 3 s at half the rate | none failed, and the longest took 0.95 s |

Lag made calls share packets by holding them for up to a second, and made a death cost seconds. We chose the second row. A node cannot see a queue in the network, so nothing sheds for the first.

## A leader's death

Earlier runs on separate machines saw two long waits. We found their causes by reading, and in the simulator, and have not repeated those runs.

- **2.7 s for a voter's power cut** among busy voters. A client bore a silence of 300 ms and ten times the lag, which could be 2.85 s. Now it bears 300 ms, or twice a bound on its recent round trips.
- **2.6 s with storage machines down.** A writer gave a silent node 1 s, and could meet a second in its next volume: 2.0 s in the simulator. It now gives 600 ms. Leaving all the silent nodes of a span at once
  did not help, since a narrow volume seldom holds both.

When a process ends, its peers now dial again at once, and take a refusal for its death. In the simulator a write then waits under 250 ms. Waiting for a missed beat as well gave up to 309 ms. A pause or a power cut
still costs the 400 ms of silence, and a write from another region its round trips on top.
