# 313: a grant did not look for a file that another mount had moved

**Showed.** The next holder read the old bytes of a file that had been moved and rewritten.

**Cause.** The grant looked up the old name, and took a miss for "unchanged".

**Fix.** The history of a name now says where a moved file went, and the new call `Locate` follows that. The grant moves to what it finds, which for a removed file is its last version.
If the trail has been pruned, or leads into a closed directory, the lock is granted and reads give `ESTALE`.

**Test.** Both scripts, the test of 312, and the model, which no longer excuses a moved file. `attacks::directory_id` checks whom `Locate` answers.

**Cost.** A new call, and a new kind of effect and of history row. After a grant, a file that was moved longer ago than the retention cannot be read through its old descriptors even if it is unchanged.
