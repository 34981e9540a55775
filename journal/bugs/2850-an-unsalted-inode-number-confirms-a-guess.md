# 2850: an unsalted inode number confirms a guess

**Found by.** The author of the fix of [2207](2207-an-id-could-be-guessed-offline.md), which leaves it.

**Showed.** The inode number of a file that was first saved before `finalize`, or by a client of 0.2.0, confirms a guess at its id.

**Cause.** It has no salt, and whoever has listed the file has that number already.

**Given up.** This is by reading, and nothing was built.

- *Files from before `finalize`.* Whoever has listed one has its number, and no later change takes that back. Only a new id for the bytes would, and an id names every block of the file on every disk. A rewrite does that, so an operator can do it for the files that matter.
- *Files that a client of 0.2.0 saves later.* The shard could choose a salt. But that client works the inode out by itself before the save, and is never told another. Its mount has given the number to the kernel as `st_ino`, names it in the next save, and takes locks by it. With a salted inode in the entry, its second save would get `ESTALE`, and its lock would exclude nobody who has looked the file up. That would lose data.
- *Showing another number only to users who may not read the file* would give one file two inode numbers on root's mount, and change it at a `chmod`.

**Test.** `crates/protocol/src/version.rs`.
