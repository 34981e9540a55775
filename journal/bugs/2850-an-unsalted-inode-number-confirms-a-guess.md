# 2850: an unsalted inode number confirms a guess

**Found by.** The author of the fix of [2207](2207-an-id-could-be-guessed-offline.md), which leaves it.

**Showed.** The inode number of a file that was first saved before `finalize`, or by a client of 0.2.0, confirms a guess at its id.

**Cause.** It has no salt, and whoever has listed the file has that number already.

**Open.** No fix has been built for it.

**Test.** `crates/protocol/src/version.rs`.
