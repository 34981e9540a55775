# 2814: unusual requests get the wrong answer

**Found by** the review of f470ff93, as a lead.

**How it showed.** 90 short items of metadata got 431. A document in broken chunks got 500, which says that a write may have happened. A file in the place of `/.s3` kept gateways from starting.

**Cause.** hyper takes 100 headers by default, and `s3s` takes any error in a body for its own. The gateway took over only directories.

**Fix.** The limit is 300 headers. A 500 after a broken body becomes 400 `IncompleteBody`. Root removes such a file, which can be restored.

**Options that lost.** None.

**Cost.** None.

**Test.** `crates/cli/tests/e2e/s3/test_edges.py`.
