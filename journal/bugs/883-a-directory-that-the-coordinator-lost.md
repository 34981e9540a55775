# 883: a directory that the coordinator has lost can be neither moved nor removed (open)

**Showed.** The coordinator's replica set comes back from a backup, and the other sets do not. A directory that was made since is listed by its parent's shard, but `rmdir` and `mv` of it get "not found".

**Cause.** The coordinator chooses a transaction's locks by its own tree, which lacks the directory. It [refuses](503-settle-on-a-lost-directory.md) to remove what it has not locked, since it cannot know that to be empty.

**Not tried.** The coordinator would have to take the directory back into its tree on the shards' word, with all below it, and settle with a name that it knows elsewhere. This takes a cluster of several sets, one of which has given up writes on an operator's word.

**Test.** `a_directory_that_the_coordinator_has_lost_can_be_removed`, which is expected to fail.
