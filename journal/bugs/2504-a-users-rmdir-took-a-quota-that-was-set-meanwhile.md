# 2504: a user's `rmdir` took a quota that root had set meanwhile

**Found by** a tester of the core.

**Showed.** `quota set` came between the vote and the settle of a user's `rmdir`. Both succeeded, which fits no order.

**Cause.** As in [2401](2401-quota-set-through-a-link-killed-the-cluster.md), `Op::SetQuota` took no lock. So it met no intent, and changed a fact that its shard had voted with.

**Fix.** The leader holds it back while its directory is locked. From format level 1 on, the shard checks that again when it applies the entry.

**Left.** Before `finalize`, an intent that is logged and not yet applied when the leader looks is missed. Replicas of 0.2.0 would not make the second check, so no replica may.

**Option that lost.** Sending every change of a quota to the coordinator. During an upgrade a coordinator of 0.2.0 would abort.

**Cost.** None.

**Tests.** `no_quota_is_set_on_a_directory_whose_removal_has_been_voted_on`; `2504-users-rmdir-takes-a-quota-that-was-set-meanwhile.py`.
