# 6045: the last readable version was purged after a replica set was restored

**Found by** a tester of the operator's tools.

**Showed.** A replacement's home lost its record in a restore. After the retention period the version that it had replaced was erased, though `lost-files` had named it as the one to restore.

**Cause.** A home took any record that it lacks for purged.

**Fix.** A record or a tail that the pass has found to be lost is not replicated, and nor is any that is missing while a pass is due.

**Cost.** Such a version is held until its unreadable replacement has been removed and purged.

**Test.** The regression script 6045.
