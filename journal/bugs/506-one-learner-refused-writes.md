# 506: one learner without a route to the primary refused its share of the writes

**Showed.** `506-one-cut-off-learner-refuses-writes.py`: one command in three failed at once, while the other two learners reached the primary.

**Cause.** A client believed the first node that said that it could not reach the primary.

**Fix.** The client then greets the group's other replicas in its region, all at once, and sends the write to the first that knows a leader. If none does, the write is refused.
It does not simply try the write on each: in a real cut, a learner that is paused would turn a refusal into an unknown outcome.

**Test.** The script, and `simulated/one_route.rs`, which also has the cut with a paused learner.

**Cost.** A refusal takes one more round trip within the region. If a learner is silent, a client's first refusal waits 300 ms for it.
