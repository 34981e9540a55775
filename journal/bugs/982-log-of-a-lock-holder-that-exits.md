# 982: a job that exited with a lock in an outage lost its log

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** By reading the fix of 322 beside that of 311. A job appends to a log under a lock on another file, and exits with 0 while storage is down.

**Cause.** The end of the lock saves the log. Its failure counted as a refused `fsync`, which gives the lines up, though only `flock` and `fcntl` pass it on. A close or an exit does not.

**Fix.** The lines count as refused only if the holder gets the error.

**Test.** `982-log-of-a-lock-holder-that-exits-is-lost.py`.

**Cost.** None.
