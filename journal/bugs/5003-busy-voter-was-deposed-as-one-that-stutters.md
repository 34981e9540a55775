# 5003: a busy voter was deposed as one that stutters

**Found by** the review of b8b6e82a.

**Showed.** With 32,000 moves open and a core for each voter, the groups lost their leaders 1,916 times in 35 s, and 2,116 moves ended as unknown. The load is the leader's, so it moved with the groups, and the next voter was deposed in turn (Q2).

**Cause.** The driver shared its threads with every call, and spoke once in 50 to 150 ms. The voters suspected a peer that had been quiet for 50 ms three times in a row, a rule that was meant for a quota of processor time. From outside, the two cannot be told apart.

**Fix.** The rule is gone, and the driver and its links have [threads that serve no client](../silence.md). A node finds its own stalls by a timer on a thread with little to do, and then hands its groups over.
A node whose calls hang while its driver runs would now have gone on leading, so after a second of that it falls silent.

**Not chosen.** Keeping the rule on the new threads. A long turn of the driver itself would still look like a stall.

**Cost.** A voter that keeps stalling loses its groups after one to three seconds, and not at its third stall. Until then each step of a write waits for a stall to end.

**Test.** `a_voter_that_speaks_only_every_100_ms_is_not_deposed`; in the simulator `a_queue_of_calls_changes_no_leader`, with the planted bug `ConsensusBehindCalls`, and two tests in `outliers.rs`; and the row `voters` of `scripts/bench-trouble`.
