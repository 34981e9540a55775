# 798: the loss of a lock file's lease does not stop the saves of its data

**Open.**

**Showed.** A mount was paused for 30 s while a process had a `flock` on a lock file. Another mount took the lock and counted. The first then overwrote that count, and its close returned 0.

**Cause.** A save names only the lease of its own file. The script truncates, so its save follows no particular version either.

**Left to try.** A save could name the lease of an exclusive lock that one of its writers, or an ancestor, holds. That was reasoned about and not built. A save names one lease, and a process may hold
many; most such saves would become transactions between shards; and a job that has lost the lock on its pid file would lose all of its outputs.

**Test.** The script, which is expected to fail. Lock the data file itself.
