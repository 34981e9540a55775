# 2007: a confirmed directory object is pruned

**Found by** the review of f470ff93.

**How it showed.** `PUT d/` got 200 beside the delete of `d/old`, and `d/` was then gone.

**Cause.** The delete reads the directory's mark, and later removes it with no condition on that.

**Fix.** None yet. The removal now relies on the directory's entry, but a mark does not change that, and the script failed in its third round. The shard must check, in the removal, that nobody has set the directory's attributes since the reading. That is a new log entry.

**Options that lost.** Gateways could announce a pruning in a second attribute, and have a put wait it out. That would take seconds, and not cover a `chmod`. It was not built.

**Cost.** None.

**Test.** `s3-confirmed-directory-object-is-pruned.py`, which is expected to fail.
