# 5509: `cp --at` judges a link by the present

**Found by** the review of b8b6e82a.

**Showed.** It refuses a link that a job has replaced by a file. A link that has been removed since replaces the file that it leads to, with exit 0 (C6, V7).

**Cause.** `cli/src/cp.rs` gives `spare_target_of_link` the source's path and the client of the present, which follows whatever has that name now.

**Fix.** It tests the link's own text, resolved from the place where it is to go, as `put` and `get` do.

**Cost.** None.

**Test.** `5509-cp-at-judges-a-link-by-the-present.py`.
