# 5415: a `stat` beside another missed the mount's own `truncate` (open, but rare now)

**Found by** the review of b8b6e82a.

**How it showed.** Under `--cache`, 241 of 500 times a process's next `stat` showed the old length.

**Cause.** The first `stat` to meet an outdated inode took the mark off and walked again. Others came to that inode until the name had been replaced.

**Fix.** The mark stays, and a lookup that finds another file sets it too. A second try is known by its thread.

**What failed.** That left 39 of 500. Another thread's answer could give the kernel the attributes between a second walk and its `stat`, which then ended unseen, and the next one passed for it. So no attributes are kept of an inode that a second try is on its way to.
That left 3 of 500: a lookup that the change had overtaken still took the mark off. It now only ends the name's lifetime.

**What is left.** One `stat` in 8,000, over sixteen runs on a machine with several busy threads for each core. Our guess, which is not shown: the caller lost its core before it slept, so the mount could not see its system call, and took the request for one of Linux's own checks of permissions. Those must not be told to walk again.

**Cost.** None.

**Test.** `5415-stat-beside-another-misses-the-mounts-own-truncate.py`, an expected failure.
