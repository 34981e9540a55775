# 2401: `quota set` through a symbolic link killed the cluster for good

**Found by** the review of f470ff93.

**Showed.** Two of three metadata nodes aborted with "only a shard that holds an intent is changed", and again at each start. A path with `..`, or a busy directory, did the same.

**Cause.** `Op::SetQuota` took no lock, which is enough while its shard decides alone. A detour or contention sends it to the coordinator, which stored an effect for a shard with no intent.
The assertion came after the decision was committed, and every replica repeated it when it applied the next `TakeOver`.

**Fix.**
- The coordinator's queue locks the directory.
- The shard's leader holds a change of a quota back while that lock is held. Otherwise a later change could be undone by the settle of an earlier one that was already answered.
- A driver that finds such a decision gives the shard an intent under a new id, and then settles it. So a dead cluster starts, and has the quota.

**Options that lost.**
- The lock in `locks::needed_by`, beside that of `ChangeDir`. Shards call that while they apply an entry, so an old and a new replica would differ on whether the request met an intent.
- Refusing the decision in `decide`. A replica that had flushed the decision and one that replays the entry would differ.
- Dropping the stored effect. Its outcome is stored as a yes. If an old leader dies of it during an upgrade, the client asks a new one, and would be told yes with no quota set.

**Cost.** None that we know of. A node of 0.2.0 that leads the coordinator still aborts, so set no quota until the metadata nodes are upgraded.

**Tests.** `a_quota_that_the_coordinator_sets_locks_its_directory_until_it_is_settled`; `a_cluster_that_died_of_a_decision_without_a_lock_starts_and_carries_it_out`, on a cluster that f470ff93 left dead; `2401-quota-set-through-a-symlink-kills-the-cluster-for-good.py`.
