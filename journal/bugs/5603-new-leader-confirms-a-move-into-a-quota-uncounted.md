# 5603: a new leader confirms a move into a quota uncounted

**Found by** the review of b8b6e82a, in the page of [4261](4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md).

**Showed.** A tree of 600 levels is moved into a quota, and the leader restarts. The move returns, and ten times the quota is saved at the bottom (W1).

**Cause.** A leader that has just started has not heard of quotas, and confirms the move's repeat at once (`metadata/src/quotas/arrivals.rs`). So does any leader if the tree has been moved on.

**Fix.** Until the ledger has first posted to it, a node takes it that there may be quotas. Only the repeat of a move pays for that, by two calls.

**Left.** A repeat is still confirmed at once if the tree has been moved on meanwhile. That later move waits for the labels itself only if it enters a quota.

**Test.** `5603-new-leader-confirms-a-move-into-a-quota-uncounted.py`.
