# 2019: an S3 delete removes a quota

**Found by** the review of f470ff93.

**How it showed.** Root's delete of the last object took an implied directory away, and its quota with it.

**Cause.** Pruning looked only at the mode and the owner.

**Fix.** A directory with a quota, or with any other extended attribute, is not pruned.

**Options that lost.** Refusing root's `rmdir` of such a directory would change the other clients.

**Cost.** One more read for each pruning.

**Test.** `2019-s3-delete-removes-a-quota.py`.
