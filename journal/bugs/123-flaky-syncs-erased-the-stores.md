# 123: syncs that failed now and then made every voter delete its store

**Showed.** For a minute one sync in twenty gave `EIO`, on all voters. Each set its sound store aside, and then deleted it.

**Cause.** Any two `EIO`s while opening counted as damage, and setting aside first deleted what had been set aside before.

**Fix.** An `EIO` is damage only if reading every file finds a *bad sector*: one place that fails 20 times, while between the tries the disk takes a write and
reads it back (`store/src/sectors.rs`). If a failed read ever succeeds again, or two files cannot be read at all, the disk is blamed and the node only stops.
Any other damage must be seen twice. A note from a running node no longer decides anything: the log leaves none, and a store that has one is [salvaged](107-one-bad-block-cost-every-group.md).

Nothing that is set aside is ever deleted. We thought of deleting it once the node has caught up. But after a `vouch` on another node, a node catches up with
a history that lacks what it set aside, and cannot tell. So each gets a name of its own, `status` names them, and an operator removes them. A missing `lock` is made again.

**Test.** `123-flaky-storage-makes-the-voters-erase-their-stores.py`, `syncs_that_fail_at_random_cost_a_data_directory_nothing` among the power cuts, and `store/tests/damage.rs`.
There, `a_directory_that_stays_unreadable_on_a_disk_that_works_is_set_aside` demanded this bug: it expected a directory whose files could all be read to be set aside.
Its successor makes the same three checks with a file that really cannot be read, and two more.

**Cost.** What is set aside takes room until an operator removes it. A node on which several files cannot be read stays down, where it used to begin again.
