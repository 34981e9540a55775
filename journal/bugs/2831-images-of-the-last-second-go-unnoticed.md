# 2831: images of the last second went unnoticed

**Found by.** The author of the fix of [1813](1813-voters-from-images-served-the-old-tree.md), which left it.

**Showed.** Voters that were restored from images served the old tree, if all that they had lost was written in their last second.

**Cause.** The storage nodes, which are the witnesses, were told once a second, since each telling costs a sync.

**Fix.** Before a leader confirms a write, it tells one storage node how far its groups have come (`metadata/src/witnessing.rs`). That node keeps this in memory, and answers at once. One call serves all the writes that wait. The sync still comes once a second.

**Cost.** Each write takes one or two more round trips within the primary region, and each metadata node keeps one call to a storage node going while it takes writes. A witness that falls silent holds writes up once, for 20 ms. They then wait for none until one answers promptly.

**Left, as [3124](3124-a-rollback-that-no-witness-in-reach-remembers.md).** A rollback that no witness in reach remembers.

**Test.** `storage_nodes_tell_of_a_rollback_just_after_the_only_write`.
