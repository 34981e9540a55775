# 4431: a few lost asks in a row held a read up for 63 ms

**Found by** `read_port::a_learner_polls_its_mark_within_the_port_past_paused_peers_and_lost_packets`, at `dc90bfaa`, where other changes had shifted its random draws. It allows 40 ms while a tenth of the datagrams between nodes is lost.

**Cause.** A peer has one open ask, which is repeated whenever its age has doubled. One peer's ask had been lost five times while the other peer served the reads, so its next repeat was 16 retries away. Then the other lost four in a row. Voters had the same tail.

**Fix.** While a read is late, each retry repeats the late asks. That costs a credit, which an answer within one retry period earns, and eight can be saved. So a network that delivers little gets few more repeats: [repeating every 2 ms](../read-port.md#what-failed-and-wrong-guesses) once made a crowd collapse.

| Simulated ms of a lone caller's read, with that loss | Reads | Slowest 1% | Slowest |
|---|---|---|---|
| Before | 12,000 | 18 | 38, and the 63 of the test |
| Tried first: a late read restarts the doubling of older asks | 54,000 | 17 to 19 | 47 |
| The fix | 54,000 | 17 to 18 | 36 |

**Tests.** That test, unchanged, its twin for voters, and `overload.rs`. Loss is random, so no number of repeats rules a long wait out.
