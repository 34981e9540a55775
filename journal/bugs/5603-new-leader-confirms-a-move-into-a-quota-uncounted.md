# 5603: a new leader confirms a move into a quota uncounted

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in the page of [4261](4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md).

**Shows.** A tree of 600 levels is moved into a quota, and the leader restarts. The move returns, and ten times the quota is saved at the bottom (W1).

**Cause, by reading.** A leader that has just started has not heard of quotas, and confirms the move's repeat at once (`metadata/src/quotas/arrivals.rs`). So does any leader if the tree has been moved on.

**Fix left to try.** Take "not yet heard" for "has quotas", and follow the moved directory by its id.

**Test.** `5603-new-leader-confirms-a-move-into-a-quota-uncounted.py` is expected to fail.
