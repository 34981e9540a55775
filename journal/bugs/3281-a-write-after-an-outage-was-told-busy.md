# 3281: a write that an outage had delayed was told that the cluster is busy

**Found by** the simulator's sweeps of seeds, once they accepted "busy" only after a late answer. The second fix of 2306 caused it.

**Showed.** In seeds 24, 725, 1401 and 1797 an idle cluster was called busy. In the two that we read, a set had regained its majority just as a write's time ran out.

**Cause.** That fix took each "too late" from the primary for a sign of load.

**Fix.** That part is undone. The client's usual evidence of load decides.

**Cost.** We feared that a write which load makes too late, before its client has seen any sign of that load, would be called refused. That did not show. Forty clients that had heard nothing of a flood each wrote once during it, with timeouts of 0.1 to 2 s. Some ran out of time, and none was refused.
A request is too late only if it waits for 2 s before it is logged, and the client then sends a new one while it has time. A node defers writes as soon as one has taken 0.6 s, and a deferral is a sign of load. So the case takes a machine that is too starved to defer in time.
That belongs to what remains of [2306](2306-load-alone-got-writes-refused.md).

**Tests.** Those sweeps, `many_sets::every_promise_holds_under_faults`, and `a_newcomer_whose_write_is_too_late_in_a_flood_does_not_call_it_refused`.
