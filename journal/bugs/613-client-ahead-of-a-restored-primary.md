# 613: a client could not write after the primary was restored, nor find nodes that had all been replaced

**Showed.** In the simulator, a client that had seen a time two minutes after the backup could not write after the `vouch`. And one that was not connected while every metadata node of its region was replaced never found the new ones.

**Cause.** A write must come after all that its client has seen, and a client's word never moves the cluster's clock. And a client asked only the metadata nodes of its own region for a map.

**Fix.** A client that reads a node's clock more than 2 s behind what it has seen asks for the primary's newest time, as `sync` does. If that is as far behind, it takes it for all that it had seen, empties its cache of paths,
and makes its waiting calls anew. A mount lowers the times of its inodes. The newest time is after every write that was answered and still stands, and answers that come meanwhile are counted apart, so a wrong suspicion reorders nothing.
A diverged region cannot answer that question, so its clients keep their time until it is rebuilt.

A client that reaches none of a set's nodes also asks, twice a second and in turn, its region's storage nodes and the metadata nodes of other regions. A storage node gives only addresses: the map must come from a metadata node.

A client that notices nothing by the time, as when another region kept the clock going, kept its paths from the lost writes. So the shards now [break all paths](991-paths-by-a-tree-that-lost-writes.md) after a leap,
and a client empties its cache when a node tells of a new leap, since a lost path can be dated later than that break.

Moving the cluster's clock forward instead was rejected. Only a client or a wall clock knows how far, and neither may age open files and locks.

**Test.** Three scenarios at the end of `simulated/old_regions.rs`, the old client in `simulated/one_set_restored.rs`, and `613-mount-cannot-write-after-the-primary-is-restored.py`.

**Cost.** One new call, `FindMetadata`. A write that was under way at the rewind, and whose first attempt got no answer, ends with an unknown outcome.

**Left.** A client needs the new cluster file if no node that it knows of is left at all, or if it starts with a file whose addresses for its region are all gone.
A client that was idle from before a restore that set the clock back, until that had passed all it saw, can use a path from the lost writes until it next greets a node, which it does after its first answer.
A lock that was granted in the lost time is given up with those writes, and no longer guards what its holder writes to other files.
