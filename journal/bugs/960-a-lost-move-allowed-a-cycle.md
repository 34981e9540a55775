# 960: a move that the coordinator had lost let a directory be moved into itself

**Showed.** `/b` is moved to `/a/b`, and the coordinator alone comes back from a backup. `mv /a /a/b/a` was then carried out, which leaves both directories out of reach with all that is in them.

**Cause.** Only the coordinator's tree was asked whether the target is below the directory.

**Fix.** The path of the target is asked too. That did not guard a target given by its id, as a mount's working directory is, nor a path that the coordinator itself had resolved.
So once writes have been lost, a directory moves only to a place that the shards [have confirmed](991-paths-by-a-tree-that-lost-writes.md) all the way from the root.

**Test.** `a_move_that_the_coordinator_has_lost_lets_no_directory_into_itself`, `no_directory_moves_into_a_place_that_nobody_can_confirm`, and `simulated/one_set_restored.rs`.

**Cost.** If neither the coordinator, the target's own shard nor the call's path knows where the target is, the move gets "not found". By its whole path it works.
