# 3442: one mount kept a lock to itself

**Found by** a fixer of the mount, who asked whether a lock can starve, since `so_do_those_that_take_shared_locks_too` had once taken 340 s on a busy machine.

**How it showed.** Two processes on one mount took turns with an exclusive `flock`, for a second each. A waiter on another mount got it after 13 s in one try, and not within 40 s in another.

**Cause.** The primary keeps no queue. A waiter on another mount asks five times a second, but one on the same mount is woken by the unlock and asks at once. So the lock was free for a millisecond or two of each turn.

**Fix.** A mount that has passed a lock around for 4 s leaves it free for 400 ms, which is longer than a waiter's pause and a round trip. Only calls that can wait stand back, so no call fails for it.

**Options that lost.** A queue in the primary would be fair, and would cost nothing without a rival. It needs a new stored row, and a way to drop waiters that have died. It was not built.

**Cost.** A lock that one mount keeps busy is idle for up to a tenth of the time, even if nobody else wants it.

**What is no bug.** Shared locks that overlap without a break keep a writer out, as they do on a local disk. And the slow test was not starved: its driver makes one call at a time, and waits for a lock only when its model says that nobody holds that. It does kill mounts that hold locks, and each such lock then takes its term of 30 s, which fits the time that was seen.

**Test.** `3442-lock-that-one-mount-passes-around-starves-the-others.py`.
