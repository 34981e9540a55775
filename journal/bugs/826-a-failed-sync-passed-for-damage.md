# 826: syncs that failed with `EINVAL` had a node set its log and its store aside

This is [123](123-flaky-syncs-erased-the-stores.md) with another error.

**Showed.** In the power-cut tests, one sync in five gave `EINVAL`, as a file system does that cannot sync for the moment. After some starts the log and the store were both empty. Nothing was deleted,
but voters on the same storage would all have waited for an operator.

**Cause.** `EINVAL` counted as damage, because a seek to the offset in a damaged table's trailer gives it.

**Fix.** It counts as damage only if it comes from fjall's tables. From the log, a journal or a directory it stops the node, like a full disk.

**Test.** `nor_if_they_fail_like_a_read_at_a_damaged_offset`.

**Cost.** None.
