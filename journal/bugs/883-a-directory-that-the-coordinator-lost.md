# 883: a directory that the coordinator had lost could be neither moved nor removed

**Showed.** The coordinator's replica set comes back from a backup, and the other sets do not. A directory that was made since was listed by its parent's shard, but `rmdir` and `mv` of it got "not found", and calls below it no answer.

**Cause.** The coordinator chooses a transaction's locks by its own tree, which lacked the directory. It [refuses](503-settle-on-a-lost-directory.md) to remove what it has not locked, since it cannot know that to be empty.

**Fix.** The coordinator *adopts* what the shards have (`coordinator/adoption.rs`). A transaction that meets a directory which the tree has never had, or a name that the tree has otherwise, ends its intents with no effect. It queues again, and asks those
directories' shards for their parents and permissions. A directory gets a name when the parent's shard lists it under the transaction's lock, and no cycle comes of it.
Then the transaction queues once more, so that its locks are chosen by the mended tree. A name whose directory is on no shard either is taken in as an empty directory, to be removed.

**Why it is safe.** Without lost writes every directory on a shard has a row at the coordinator, and a locked name is the same on both. So nothing is ever adopted, and a directory that was removed keeps its row and stays removed.

**Test.** `883-directories-that-the-coordinator-lost-cannot-be-removed.py`, and `tree/tests/tree/lost_writes.rs`. Two older tests there expected "not found" for a listed directory. They now expect "not empty", and that it keeps its file.

**Cost.** One question and one fact on the wire, and one cell in the coordinator's state. Once anything has been adopted, the tree may lack more, so every move of a directory involves all shards from then on.
A call on a directory id that never existed takes a second round of prepares.

**Left.** [961](961-a-name-that-a-shard-got-back.md) and [991](991-paths-by-a-tree-that-lost-writes.md) were, and are fixed. `check` reports the directories that no call has touched yet.
