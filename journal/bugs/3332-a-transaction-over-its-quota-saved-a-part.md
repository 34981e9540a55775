# 3332: a Python transaction that could not fit in its quota saved a part

**Found by** a tester of the clients and connectors.

**Showed.** Of five files of 300 kB in a quota of 1 MB, three were saved before the transaction raised `EDQUOT`. So were the files before an append to a private log that had been rotated.

**Cause.** The check before the first save asked no quota about the files together, and did not know which file an append was meant for.

**Fix.** It asks whether all the files fit together, once for each set of quotas. The last earlier version of each file that is replaced counts as room in full, since the saves come one after another. An append is checked by the shard's own rule for a file that has taken the place of the opened one.

**Cost.** In a cluster with quotas, three more reads for each file of a transaction. The check of room needs `finalize`. It reserves nothing, so another writer can still take the room, as limits.md says.

**Test.** `3332-transaction-that-exceeds-a-quota-saves-a-part.py`.
