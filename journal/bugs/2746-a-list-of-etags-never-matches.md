# 2746: a list of ETags never matches

**Found by** a tester of the clients.

**How it showed.** `If-Match: "x", ETAG` gave 412, and such a list in `If-None-Match` gave 200.

**Cause.** `s3s` parses the whole header as one ETag.

**Fix.** The gateway splits it at its commas, which none of its own ETags has.

**Options that lost.** 501 would have been true, and no simpler.

**Cost.** None.

**Test.** `2746-s3-list-of-etags-never-matches.py`, and `crates/cli/tests/e2e/s3/test_edges.py`.
