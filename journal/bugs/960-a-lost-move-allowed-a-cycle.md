# 960: a move that the coordinator had lost let a directory be moved into itself

**Showed.** `/b` is moved to `/a/b`, and the coordinator alone comes back from a backup. `mv /a /a/b/a` was then carried out, which leaves both directories out of reach with all that is in them.

**Cause.** Only the coordinator's tree was asked whether the target is below the directory.

**Fix.** The path of the target is asked too.

**Test.** `a_move_that_the_coordinator_has_lost_lets_no_directory_into_itself`.

**Cost.** None.

**Left.** A target that is given by a handle has no path. On a mount the kernel refuses such a move by the names that it has looked up.
