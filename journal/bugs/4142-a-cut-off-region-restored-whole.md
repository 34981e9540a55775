# 4142: a cut-off region whose metadata machines are restored whole shows an older tree

**Showed.** West is cut off, its storage nodes are down, and all its metadata machines boot from images. A new client is told that a directory which was made in west does not exist. That ends when the primary or a storage node is back.

**What was mended.** Without a `mark_dir`, any restore of a data directory was such an image, and none was the default. `init` now demands one. `admin add` does not, since a dev cluster fills it in.

**Why the rest is open.** The nodes have the same disks, and hear the same silence, as after a power cut at the moment of the images. P5 says that reads continue then. Waiting for half of the storage nodes, as the primary [does](3124-a-rollback-that-no-witness-in-reach-remembers.md), would narrow it to their last 5 s.
But it would stop every read in a cut-off region that has lost power, with no loss of data to prevent: the primary still has each write. It would not end the bug, since a storage node may be an image too.

**Test.** `a_rollback_of_all_metadata_machines_is_noticed_without_storage_nodes` is expected to fail.

## The second attempt, which ended it

The review of b8b6e82a doubted the cost: the wait stops reads only while most storage nodes are down too, when next to no span can be read. So a cut-off region that has rebooted now waits for half of them, as the primary does, or for `vouch`.

**Cost.** Until then it answers no lookup. `it_reads_after_a_reboot_once_half_of_its_storage_nodes_answer` replaces the test that demanded reads with none of them.

**What is left** is [3124](3124-a-rollback-that-no-witness-in-reach-remembers.md): images that lack only the last 5 s, or that include the storage nodes, look like a power cut at that instant. The test above now passes.
