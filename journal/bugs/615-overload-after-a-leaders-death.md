# 615: after a leader's death the primary stays overloaded

**Showed.** On [separate machines](../forty-thousand-clients.md#the-second-attempt), and now in the simulator. There each machine takes in 2,000 batches a second from a queue of 250 ms, a batch that finds it full is sent again
as by TCP, and a dial costs five. One call in twenty is a save and a move, and the rest are lookups, each with 5 s. Of three voters, the coordinator's leader loses power for 3 s.

| Clients | Calls a second | If no node dies | After the death | Seeds |
|---|---|---|---|---|
| 1,000 | 1,500 | all are served (1 seed) | 0 to 17% in the worst second, and 99% within 7 s | 4 |
| 1,000 | 2,500 | most are, with falls to 15% or less | the same | 1 |
| 1,000 | 4,000 | about 94%, after a bad start | the same, 8 s later | 1 |
| 4,000 | 1,000 | all are served | **nothing from 2 s after it to the end**, 17 s after the node was back | 3 |
| 4,000 | 1,500 | not run | nothing, from before the death | 1 |

**Cause.** We counted what the voters were sent. In the collapse there were about 1,500 dials a second, each worth five batches, and 1,600 pings, against room for 6,000 batches in all. The voters' own messages fell from
3,300 a second to under 40, so no leader was elected. A queue of 100 ms is enough for a client to take its node for silent and dial the others. The dials ran out of time and were made again, some with no call waiting.
Every pause belonged to one call, so the next call began it all anew: nothing made the load fall as the failures rose.

**Fix.**

- A client backs off from a replica set over all its calls (`client/crowding.rs`): for 2 to 4 s, and then 4 to 8. It takes a failed attempt, a node whose last pong took 200 ms, and another that is as late or silent.
  Meanwhile it asks for no map, leaves no node for its silence, and mostly keeps to the connections that it has. Any answer ends that.
- Within a region, a ping behind an unanswered one waits a second, and ever longer. A link that has hung up, or whose dial is slow, dials again only for a later call.
- A read that took 100 ms on an open connection is not followed by a request for the map, until that is a minute old. Those requests were two fifths of what quiet clients sent.

| 4,000 clients, calls a second | Seeds | No collapse | 90% are served again, after the death |
|---|---|---|---|
| 1,000 | 8 | 5 | within 15 s |
| 1,200 | 8 | 1 | within 18 s in five; in two, after a relapse, within 28 s |

**Failed attempts.** Backing off only after late pongs from two nodes changed nothing, since few dials ever ended. Backing off without the other two changes recovered, but too slowly for the test.
Backing off for silence alone recovered sooner, but would also slow every client's return from a cut, and was not kept.

**Test.** `simulated/overload.rs`, and the unit tests of `crowding.rs`. The model knows packets only, and no cores. **None of this has been run on separate machines.**

**Cost.** While two nodes of a set are that slow, a call can wait up to 8 s before it is sent, and one with a shorter timeout fails unsent. That can go on for one pause after the set has recovered. It also held up clients that were only slow: [992](992-a-slow-client-backed-off.md).

**Left.** The collapse itself is not prevented, and serves nothing for some ten seconds. At 1,400 calls a second, one run of an almost final version relapsed, and took 35 s.
