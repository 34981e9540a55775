# 615: after a leader's death the primary stays overloaded

**Open.** No fix has been tried yet.

**Showed.** On [separate machines](../forty-thousand-clients.md#the-second-attempt), and now in the simulator. There each machine takes in 2,000 batches a second from a queue of 250 ms, a batch that finds it full is sent again
as by TCP, and a dial costs five. One call in twenty is a save and a move, and the rest are lookups, each with 5 s. Of three voters, the coordinator's leader loses power for 3 s.

| Clients | Calls a second | If no node dies | After the death | Seeds |
|---|---|---|---|---|
| 1,000 | 1,500 | all are served (1 seed) | 0 to 17% in the worst second, and 99% within 7 s | 4 |
| 1,000 | 2,500 | most are, with falls to 15% or less | the same | 1 |
| 1,000 | 4,000 | about 94%, after a bad start | the same, 8 s later | 1 |
| 4,000 | 1,000 | all are served | **nothing from 2 s after it to the end**, 17 s after the node was back | 3 |
| 4,000 | 1,500 | not run | nothing, from before the death | 1 |

**Cause.** Not traced. It takes many clients and not many calls, as on real machines, so we suspect what each client sends by itself: dials, pings, greetings and repeats. A client that makes a call every four seconds
has no lag to go by, and nothing else slows it down. The voters' own messages wait in the same queues.

**Test.** `simulated/overload.rs`: `four_thousand_quieter_ones_get_over_a_leaders_death` is expected to fail, and the same crowd without a death must be served. It takes about 20 s, so a remedy can be tried on one machine.
The model knows packets only, and no cores.
