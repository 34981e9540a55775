# 5401: the replaced mount exited, and forgot a failed save

**Found by** the review of b8b6e82a.

**How it showed.** A job's save at its exit failed in a cut, the replaced mount exited, and `mv tmp final` on the new one published the half that an `fsync` had saved.

**Cause.** Only the memory of the old mount knew of the failure.

**Fix.** The file has a [write intent](../write-intents.md) in the spool, which every later mount obeys.

**Cost.** A mount of 0.3.0 writes no intent, so what it knows of such a file still ends with it.

**Test.** `5401-replaced-mount-exits-and-forgets-a-failed-save.py`, which accepts a swap that waits, and demands it once the job has left.
