# 5016: calls fail on a busy machine

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in [the audit of policies and backups](../audit-of-policies-and-backups.md).

**Shows.** At a load of 580, where plain calls took 10 to 40 s, a `mv` ended as unknown after 30 s, and writes on a mount gave `EBUSY` (Q2).

**Cause.** Not traced. For each `EBUSY` the mount's log has "the node is overloaded". The `mv` was probably admitted, and not finished within its timeout.

**Fix left to try.** Admit a write only if the node can finish it in the time that its caller has left.

**Test.** `5016-calls-fail-on-a-busy-machine.py` is expected to fail. It lets the nodes run for a hundredth of the time, at which a `mv` was refused. At a twentieth all held. It has not shown the unknown outcome or the `EBUSY`.
