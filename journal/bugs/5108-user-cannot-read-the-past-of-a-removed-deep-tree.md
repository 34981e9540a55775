# 5108: a user cannot read the past of a removed deep tree

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** After `rm -r` of a tree 1,900 deep, its owner's `cat --at` of the bottom file exits with 75 after 30 s (H2). It is quick for root, and before the removal.

**Cause, by reading.** Each name of the path is a read of the past, which climbs through all the removed directories above it (`metadata/src/hindsight.rs`). So a path costs the square of its depth.

**Fix left to try.** Remember the verdict on a removed directory for the request's time, as `AncestorCache` does for listed ones.

**Test.** `5108-user-cannot-read-the-past-of-a-removed-deep-tree.py` is expected to fail.
