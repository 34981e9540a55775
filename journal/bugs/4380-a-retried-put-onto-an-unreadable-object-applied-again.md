# 4380: a retried put onto an unreadable object applied again

**Found by** a tester of the fix of [3601](3601-a-retry-applies-again-if-its-first-try-is-unseen.md). The bug is older than that fix.

**Showed.** A user who may write an object but not read it retried a put, and the retry saved again over a later object. By reading, the retry of a delete that had taken effect got 403 if the way had been closed meanwhile.

**Cause.** The retry found its receipt, and then compared its own ETag with that of the saved object. A user who may not read an object is shown a made-up ETag, so the two differed. A delete looked for its receipt only once it had read the key.

**Fix.** The comparison uses the gateway's own view of the object. A refused delete looks for its receipt, as a refused put does.

**Option that lost.** To drop the comparison. A client that sends other bytes under the same call id would be told that those were saved.

**What remains.** The retry of a batch says `NoSuchBucket` if the bucket has gone meanwhile.

**Tests.** `4380-retried-put-onto-an-unreadable-object-applies-again.py`, and the second script of 3601.
