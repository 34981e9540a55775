# 3124: a rollback that no witness in reach remembers

**Found by.** The author of the fix of [2831](2831-images-of-the-last-second-go-unnoticed.md), which leaves it.

**Showed.** Most voters are restored from images of their whole machines, and serve the old tree. It takes that no node which knows better is in reach, or that the storage nodes have lost power too and the images lack only the last second.

**Given up.** If nobody in reach knows of the lost write, the voters' disks and all that they hear are just as after a power cut at the moment of the images. O4 says that they must then serve with no operator and no witness. So no rule of theirs can do both. The second case could be narrowed to the first by having each write wait for a storage disk's sync. A `mkdir` would then queue behind the blocks of a spinning disk, and would still have to go on without it whenever the storage nodes are down.

**How to avoid it.** Restore data disks, never whole machines.

**Test.** `storage_nodes_that_lose_power_just_after_the_only_write_tell_of_its_rollback` is expected to fail.
