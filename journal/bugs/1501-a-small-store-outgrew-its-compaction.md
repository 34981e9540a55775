# 1501: a small store ran through its reserve, and could not be compacted again

**Showed.** In 1 of 17 runs of `full_disks_refuse_new_files_and_…`, `rm -r` was put off until it timed out. We then sampled the disks of a run that passed. One voter ended with 136 MiB of tables for an empty tree, where the others had 30.

**Causes.**
- An idle compactor looks at the disk once a second. The test writes 30 MB in that time, which is the whole reserve of a disk of 256 MiB.
- A voter compacted only while its whole set refused growth. Once the other two had made room, the third stayed full.
- A small store is compacted whole, and that was begun only with room for a second copy of *all* of it. A removal first copies its row to the history, so the store grows just when it has to shrink.

**Fix.** Each full memtable also brings a look. A voter that is short compacts, whatever the others have. If a whole copy would not fit, it adds up the live rows, and needs room only for those.
While it compacts, writers wait once they have used the room that was left over. That wait comes from reading: we saw no node stop for lack of it.

**Test.** As for [1500](1500-no-space-while-the-journal-turns-over.md). No test forces the writers' wait.
