# 6005: an unlock through another hard link leaves the lock

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** The unlock succeeds, and another process of that mount still gets `EAGAIN` through the first name, until the holder closes it (V2). Nobody was granted a lock wrongly.

**Cause.** Not traced. The mount's table is right. Each name has a kernel inode of its own, and the kernel probably keeps the lock for the first.

**Fix left to try.** If it is the kernel's, only one kernel inode for all names would do.

**Test.** `6005-unlock-through-another-hard-link-leaves-the-lock.py` is expected to fail.
