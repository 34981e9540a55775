# 4380: a retried put applies again if its user may not read the object

**Found by** a tester of the fix of [3601](3601-a-retry-applies-again-if-its-first-try-is-unseen.md). ec2acdd3 has it too.

**Showed.** A user put onto another's object of mode 0622, and the answer was lost. Root put other bytes. The SDK's retry replaced those. The same happened with the user's own object of mode 0200.

**Cause.** A put takes an earlier try for its own only if that has saved the same ETag. A user who may not read a file is given an opaque ETag, and `save_once` compares that one.

**Open.** The comparison can be made with the gateway's own rights, since the user has sent the bytes and learns nothing by it.

**Test.** `4380-retried-put-onto-an-unreadable-object-applies-again.py`.
