# 961: the old name of a directory that a restored shard has got back cannot be removed (open)

**Showed.** A directory is moved to another parent, or removed. Then the old parent's shard alone comes back from a backup. It lists the old name again, and `rmdir` and `mv` of that get "not found".

**Cause.** The coordinator [takes a name back](883-a-directory-that-the-coordinator-lost.md) only if the directory's own shard agrees, and never for a directory that it has removed.

**Why it is not fixed.** Dropping the name alone is not safe after a move: the new parent's shard may have been restored too, and this name is then the only way to the directory. The coordinator would have to lock the other name, and see that it is there.
That was not built.

**Test.** `a_second_name_that_a_shard_has_got_back_can_be_removed`, which is expected to fail.
