# 4440: a leader that is quiet for a moment is sent writes twice

**Found by** [the second run on 84 machines](../where-the-time-goes.md). From 1,000,000 calls a second on, writes fell behind, and voters got 1.65 calls for each. The run before, of f1cd14a7, had 1.0 and carried twice as many.

**Showed.** In the simulator, with three stalls of 80 ms at one leader in 3 s, a crowd afar made 2,413 calls at the voters for 2,229 writes. No answer was wrong.

**Cause.** A learner hedged all of its open writes once their leader had answered none for 40 ms, with no budget. We had tested a dead and a paused leader, and no slow one.
It was one of four things that made a slow write dearer on those machines.

**Fix.** A needless copy is a debt of 64 answers, and a leader in debt is not suspected for being quiet. [The design's page](../writes-through-a-failover.md#on-84-machines-writes-collapsed) has the options, and the other three.

**Tests.** `a_leader_that_is_quiet_for_a_moment_is_sent_few_writes_twice`, and `a_leader_that_runs_in_fits_and_a_late_tide_mark_cost_no_write_a_second_call`.
