# 5208: `sync --contents` missed files whose directory moved meanwhile

**Found by** the review of b8b6e82a.

**Showed.** A tree was published by a rename, and the west began to sync. A directory was then moved within the tree. The command succeeded, and in a cut the west could not read a file there.

**Cause.** The command waits for the work that earlier changes have caused. The moved directory got its label from the move, with that later time, and the earlier work never reached it.

**Fix.** The earlier work follows it, as a [gain](../policy-labels.md).

**Not chosen.** To give a moved directory the earliest possible cause. The command would wait for every later move, which is [5209](5209-sync-starved-beside-publishing-jobs.md).

**Cost.** It takes format level 3.

**Test.** The regression script 5208, and `what_leaves_a_published_tree_before_the_label_arrives_gets_its_regions`.
