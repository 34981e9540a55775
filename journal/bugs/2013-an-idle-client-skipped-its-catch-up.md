# 2013: an idle client skipped its catch-up after the primary had moved

**Found by.** The review of f470ff93.

**Showed.** The first call of an idle Python client after `admin move-primary` copied a version that had been replaced, or left a file of `rm *.tmp`.

**Cause.** `catch_up` does nothing in the primary, and the client went by its old map. A walk also fixed at its start whether its reads may lag.

**Fix.** The client notes that it has skipped a catch-up (`client/src/catch_up.rs`). No node answers it until it has the new map. A walk or an instant that then finds the primary elsewhere catches up, and starts over. Whether a no may be a lagging one is asked when the no comes. At first that cost a write which had waited out a move one more round trip, though the new primary had already answered it, and a call of `the_primary_goes_round_all_regions…` took 3.05 s against a limit of 3. Such an answer now counts as its catch-up.

**Options that lost.** Always asking a node is simpler, and would add a request to every such call in the primary. It was not built.

**Cost.** One catch-up after a move, for each client of the old primary that has ever skipped one. If that region is cut off just then, its reads can say "retry" until the timeout of the call that skipped has passed.

**Test.** `a_catch_up_counts_though_its_client_has_not_heard_that_the_primary_has_moved`, and `tests/regressions/regions/2013-idle-client-skips-its-catch-up-after-the-primary-has-moved.py`.
