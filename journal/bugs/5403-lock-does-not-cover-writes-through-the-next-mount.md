# 5403: a lock did not cover writes through the next mount

**Found by** the review of b8b6e82a.

**How it showed.** After a replacement, an unlock did not save what the job had written by an absolute path, and the job could still write when it had lost the lock.

**Cause.** The lock was the old mount's, and the write the new one's.

**Fix.** [The swap waits until no job is in the old mount](../mount-replace.md), so none is in two. A lock needs a descriptor, which holds the swap off.

**Cost.** A replacement waits for the jobs, and needs Linux 6.5.

**Test.** `5403-lock-does-not-cover-writes-through-the-next-mount.py`, which accepts a swap that waits, and demands it once the job has left.
