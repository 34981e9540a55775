# A queue of chores for each region, in place of cursors

Reasoning, not measurement.

The design had each shard index its saves by time, and each region keep a durable cursor for every shard and
source region, and a durable list of what to retry. Those would live on storage nodes, which may die for good,
so they would need replicating too. The index could be cut only behind all cursors, and the backlog would have
to be added up from it.

Instead a shard writes a chore for each other region in the same entry as the save, and for every region in the
same entry as a purge. A region deletes a chore through the log when it is done. What failed simply stays, so
the queue is the retry list, any node can take over with no state of its own, and the backlog is an exact counter.

The cost is two more rows, and their removal, for each file that has blocks, and that a region cannot report
progress while the primary is cut off: it goes on copying, and repeats cheap checks afterwards.
