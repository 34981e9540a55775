# 114: `vouch` revived a replica that had been dropped

**Showed.** A former voter that had missed a move confirmed a stale read, with the help of a blank replica on a node that was vouched for.

**Cause.** A survey proves only members. `vouch` did not ask.

**Fix.** Both go by `is_member`. It only refuses a proof that was given before.

**Test.** `vouching_for_a_node_does_not_revive_a_replica_that_it_has_dropped`.

**Cost.** None.
