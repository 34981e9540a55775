# Holding the instant of a long walk

**Problem.** `get -r`, `ls -R`, `du` and `sync --replicated` read at one instant, and history is pruned after `retention`. A petabyte takes days to copy. See [1305](bugs/1305-a-long-copy-lost-its-instant.md).

**Options.** Only the third was built.

1. *Fail with the true reason, and no more.* Then a copy of a live tree that takes over a day can never succeed.
2. *List first, and pin every file as an open file is.* It keeps only the walk's own files. But it logs a pin for each file every three hours, the client must hold every entry, and it does nothing for the listing itself.
3. *Hold back pruning, as a lagging region does.* One time for each node, in memory, whatever the size of the tree. It keeps everybody's removed files, which is the harm to bound.
4. *Log the hold in every shard.* It would outlast restarts, but costs 256 log entries a walk, and something must end it when its client dies.

**Choice.** The third. The instant rides on the list of open files, which already survives a stopped client, ends with its connection, and moves to another node. The hold ends after `region_grace`, the bound that an open file has, and gives way at 85% of any region's disks, so it cannot be what fills a cluster.

**What is left.** The list is first sent after 250 to 500 ms, so that short walks cost nothing. A client that is stopped before that, or whose node restarts while it is stopped, has only the retention, and then gets the true reason.
