# 3600: more retried S3 calls applied twice

**Found by** the developer who fixed [3521](3521-a-retried-put-applies-twice-after-a-move-or-a-purge.md) and [3522](3522-a-retried-delete-removes-a-second-object.md), while looking for the same mistake elsewhere.

**Showed.** The retry of a batch delete, or of a delete of `dir/`, also removed what had been made in between.

**Cause, fix and cost.** Those of 3522.

**Test.** `3600-retried-s3-call-that-never-arrived-is-refused.py`. It also checks that the two fixes do not refuse too much: a retry whose first try never arrived works after overwrites, a pruned prefix, a move of the file and a move of its directory.
