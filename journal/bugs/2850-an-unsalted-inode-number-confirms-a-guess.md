# 2850: an unsalted inode number confirms a guess

**Found by.** The author of the fix of [2207](2207-an-id-could-be-guessed-offline.md), which leaves it.

**Showed.** The inode number of a file that was first saved before `finalize`, or by a client of 0.2.0, confirms a guess at its id.

**Cause.** It has no salt, and whoever has listed the file has that number already.

**Given up.** No fix is possible for the first kind of file below, and an attempt for the second has failed.

- *Files from before `finalize`.* A user who has listed one has its number already, and works out its id with no help from the cluster. That user then asks for the blocks by the id, as a rightful reader of 0.2.0 does, who has nothing more to show. A storage node knows no tree, so it must serve both or neither. So any fix gives the bytes a new id, which names every block of the file on every disk. That is a rewrite, which an operator can do for the files that matter.
- *Files that a client of 0.2.0 saves later.* The commit "Try salting the inodes of old clients' files in the first node (2850)" gave each such save a random salt, and the next commit undid it. We ran a real mount of 0.2.0 against it. That client works the inode out by itself, and is never told another. So its first `fsync` of a new file gave `ESTALE` and left the file empty, with or without `O_EXCL`. Without the salt the same steps passed. A shard that accepted both numbers would not help either: the old mount takes its locks by its own number, so they would exclude nobody who has looked the file up.
- *Showing another number only to users who may not read the file* would give one file two inode numbers on root's mount, and change it at a `chmod`.

**Test.** `crates/protocol/src/version.rs`.
