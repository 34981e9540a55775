# 3560: tries for a lock kept a waiter on the same mount out

**Found by** a tester of the fix of [3442](3442-one-mount-kept-a-lock-to-itself.md), which caused it.

**How it showed.** One process took a lock with `LOCK_NB` a few times a second, and let go at once. A blocking `flock` on the same mount waited for ever, though the lock was nearly always free.

**Cause.** After a long run a waiter leaves a gap for other mounts, which was counted from the last unlock. A call that cannot wait does not stand back, so each of its unlocks began the gap anew, and the run never ended.

**Fix.** The gap is counted from the one unlock that ends the run. So a waiter stands back for at most 400 ms in every 4 s.

**Cost.** None.

**Test.** `3560-blocking-lock-starves-beside-a-poller.py`.
