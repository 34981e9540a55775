# 794: a thread that prefetched and then waited in a direct read stopped all cached reads of a mount

**Showed.** `794-waiting-prefetcher-stops-all-reads-of-a-mount.py`. It is what the fix of [332](332-stalled-read-ahead.md) had left.

**Cause.** The thread waits for one of its requests, and the mount could not tell which.

**Fix.** A thread that waits for a read sends no other. So a read is read-ahead if its thread has since sent a direct read, or more reads than can have come out of order: one that the
kernel held back, and one for each of the mount's other threads. This needs nothing from `/proc`, so it also covers a thread that never sleeps.

**Test.** The script, and `only_reads_that_their_thread_has_gone_past_are_given_up`.

**Cost.** A thread that `/proc` does not show asleep elsewhere, and that makes no direct read, keeps its last five requests. About forty such threads could still take all the slots: see [835](835-many-prefetchers.md).
