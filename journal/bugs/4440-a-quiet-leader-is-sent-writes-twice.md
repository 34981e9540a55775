# 4440: a leader that is quiet for a moment is sent writes twice

**Found by** [the second run on 84 machines](../where-the-time-goes.md). From 1,000,000 calls a second on, writes fell behind, and voters got 1.65 calls for each. The run before, of f1cd14a7, had 1.0 and carried twice as many.

**Showed.** In the simulator, a crowd afar makes 2,314 calls at the voters for 2,314 writes. With three stalls of 80 ms at one leader in 3 s, it makes 2,413 for 2,229. No answer is wrong.

**Cause.** A learner hedges all of its open writes once their leader has answered none for 40 ms, with no budget. We had tested a dead and a paused leader, and no slow one.
That this is what brought the 84 machines down is **not shown**: the write gate is a suspect too, and the two busiest shards were in one replica set.

**Why it is open.** It was found too late to try a fix on those machines. Hedging only once the leader has changed would end it, but probably breaks the bound for a paused leader.
[The design's page](../writes-through-a-failover.md#on-84-machines-writes-collapsed) has what to try, in order.

**Also unexplained in that run.** After a leader's power cut and return at 500,000 calls a second, some calls waited 35 s, and nine writes ended as unknown.

**Test.** `a_leader_that_is_quiet_for_a_moment_is_sent_few_writes_twice` is expected to fail.
