# 2703: moving an empty directory into an exceeded quota purged history

**Found by.** A tester of the core.

**Showed.** After `mv /empty /q/`, six of eight removed files could not be restored.

**Cause.** Every move of a directory is settled with the ledger. That found no loan for it, took that for a loan of an earlier leader, and purged the whole excess. The fix of 1801 had brought that in.

**Fix.** A write that has borrowed nothing names no user whose history may be purged.

**Cost.** None.

**Test.** `2703-move-of-an-empty-directory-purges-history.py`.
