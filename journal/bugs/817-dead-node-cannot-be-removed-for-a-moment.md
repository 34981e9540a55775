# 817: `admin remove` refused a dead node whose volumes had just been rebuilt

**Showed.** `operations::a_dead_storage_node` failed now and then: after `wait-healthy`, `remove` said that the node may have blocks that no other disk has.

**Cause.** The fix of 101 counts a forgotten disk as owing an unknown number of blocks if it has been heard again. It took the disk's last report, which stays until the next tick, for that. A count is also unknown for a moment after any change of a site, and `remove` refused at once.

**Fix.** A forgotten disk is back only if it is not silent. `remove` waits up to 10 s for a count that is unknown.

**Test.** `a_dead_node_owes_nothing_at_any_moment_after_it_has_been_rebuilt_until_it_is_back`. The window is 250 ms, and the runbook's test did not meet it again in 16 runs before the fix.

**Cost.** A refusal for an unknown count takes 10 s.
