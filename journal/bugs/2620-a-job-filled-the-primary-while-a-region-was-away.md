# 2620: a job within its quota filled the primary while a region was away

**Found by.** A tester of the fix of [1801](1801-a-quota-purged-before-the-write-was-decided.md), which caused it.

**Showed.** After 14 scratch files of 10 MB in a quota of 25 MB, every save got `ENOSPC`.

**Cause.** Purged blocks waited for the absent region, even those of files that it had never heard of.

**Fix.** A file born more than 5 s after that region's last known tide mark does not wait for it.

**Options that lost.** Counting uncollected blocks against the quota would refuse a job that has removed its files. It was not built.

**Cost.** A region that goes on receiving while the primary hears nothing from it can open such a file, and lose it to a purge.

**Test.** `2620-job-within-its-quota-fills-the-cluster-in-a-cut.py`.
