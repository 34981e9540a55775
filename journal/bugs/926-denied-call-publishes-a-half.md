# 926: a call that was denied published half of another user's file

**Showed.** A writer's descendant, as another user, tried to `chown` or `rename` the open file. That gave `EPERM` or `EACCES`, but other machines then had the half that was written, in place of the old version.

**Cause.** Both calls save the draft first, and did so before they asked whether they were allowed.

**Fix.** For another user than the opener, the mount first checks the right to change the owner, or to remove the name.

**Test.** `a_call_that_is_denied_publishes_no_half_of_anothers_file`.

**Cost.** Such a rename may read its directory's attributes once more.

**Limit.** A descendant who may read the file sees its unsaved bytes, and can have them saved by calls that are allowed: `fsync` ([985](985-fsync-through-a-reader.md)) and `flock`.
