# 2923: a reader that a lock has left behind still mixes two versions

**Found by.** A tester of the fix of 2731.

**Showed.** After a sibling's lock, a `sendfile` of 20,000 old bytes gave 4,096 old and 4,904 new. `fstat` gave the new length.

**Cause.** The reader shares the draft's inode, and so the kernel's pages and length.

**Open, and nothing was built.** A read-only open of a clean draft needs an inode of its own. That should end 2820 and 2924 too.

**Test.** `reader-that-a-lock-left-behind-still-mixes-versions.py`.
