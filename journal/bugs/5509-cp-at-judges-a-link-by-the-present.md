# 5509: `cp --at` judges a link by the present

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** It refuses a link that a job has replaced by a file. A link that has been removed since replaces the file that it leads to, with exit 0 (C6, V7).

**Cause, by reading.** `cli/src/cp.rs` gives `spare_target_of_link` the source's path and the client of the present, which follows whatever has that name now.

**Fix left to try.** Test the link's own text, resolved from the place where it is to go, as `get` does.

**Test.** `5509-cp-at-judges-a-link-by-the-present.py` is expected to fail.
