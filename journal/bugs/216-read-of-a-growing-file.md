# 216: a read of a growing file was told "not found"

**Showed.** A read that was under way while its reader took in an append failed, if a replica of the tail's shard lagged.

**Cause.** It asked for the longest known tail, but gave the time of the version that it had begun with.

**Fix.** The longest tail is kept with the time at which it was found, and the replica must have reached that.

**Test.** `a_read_that_is_under_way_while_its_file_grows_is_not_told_that_the_file_is_gone`.

**Cost.** None.
