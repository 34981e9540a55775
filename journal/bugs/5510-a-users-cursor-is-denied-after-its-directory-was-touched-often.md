# 5510: a user's cursor is denied after its directory was touched often

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** `watch --from` says "permission denied" of a directory that had mode 755 throughout (Z1). `rsync -a` sets the times at each run.

**Cause, by reading.** `was_open_throughout` (`metadata/src/ancestry.rs`) goes back one version of the directory at a time, and denies after `MAX_EARLIER_CHAINS`. Versions that changed no right count too.

**Fix left to try.** Step by `access_since`, which the row has. At the bound, cut the batch or say "retry".

**Test.** `5510-a-users-cursor-is-denied-after-its-directory-was-touched-often.py` is expected to fail.
