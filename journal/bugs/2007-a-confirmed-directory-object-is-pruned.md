# 2007: a confirmed directory object is pruned

**Found by** the review of f470ff93.

**How it showed.** `PUT d/` got 200 beside the delete of `d/old`, and `d/` was then gone.

**Cause.** The delete read the directory's mark, and later removed it with no condition on that. Marks were set and cleared in the same way.

**Fix.** A request can carry conditions, which the shard checks under the operation's own locks. A pruning requires that the name still leads to the same directory, that nobody has set its attributes since the reading, and that it has no quota. A change of the mark requires the first two. `If-None-Match: *` on `d/` now goes by whether that is an object, and not by whether the directory exists.

**Options that lost.** The first attempt relied only on the directory's entry. A mark does not change that, and the script failed in its third round. Gateways could announce a pruning in a second attribute, and have a put wait it out. That would take seconds, and not cover a `chmod`. It was not built.

**Cost.** It needs `finalize`, since every replica must check the conditions alike. Until then the race remains.

**Test.** `2007-s3-confirmed-directory-object-is-pruned.py`, and `crates/cli/tests/e2e/s3/premises.rs`.
