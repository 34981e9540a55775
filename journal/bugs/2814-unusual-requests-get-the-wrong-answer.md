# 2814: unusual requests get the wrong answer

**Found by** the review of f470ff93, as a lead.

**How it showed.** 90 short items of metadata got 431. A document in broken chunks got 500, which says that a write may have happened. boto3 reported 500 for an upload or a batch delete of a key with U+0001, though it had succeeded. A file in the place of `/.s3` kept gateways from starting.

**Cause.** hyper takes 100 headers by default, and `s3s` takes any error in a body for its own. The answer repeated the key, and so was no XML. The gateway took over only directories.

**Fix.** The limit is 300 headers. A 500 after a broken body becomes 400 `IncompleteBody`. An answer leaves such a key out. Root removes such a file, which can be restored.

**Options that lost.** None.

**Cost.** None.

**Test.** `crates/cli/tests/e2e/s3/test_edges.py`.
