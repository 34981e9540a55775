# 3281: a write that an outage had delayed was told that the cluster is busy

**Found by** the simulator's sweeps of seeds, once they accepted "busy" only after a late answer. The second fix of 2306 caused it.

**Showed.** In seeds 24, 725, 1401 and 1797 an idle cluster was called busy. In the two that we read, a set had regained its majority just as a write's time ran out.

**Cause.** That fix took each "too late" from the primary for a sign of load.

**Fix.** That part is undone. The client's usual evidence of load decides.

**Cost.** Under load, a write that is too late before its client has seen any sign of that load is still called refused.

**Test.** Those sweeps, and `many_sets::every_promise_holds_under_faults`.
