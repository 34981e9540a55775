# 2009: an aborted upload is completed

**Found by** the review of f470ff93.

**How it showed.** An abort got 204 during a completion, which replaced the object all the same.

**Cause.** The save did not depend on the upload still being there.

**Fix.** The save relies on the manifest's entry. An abort removes the manifest, then looks for the object, and answers `NoSuchUpload` if it was too late.

**Options that lost.** If a completion first took the upload by renaming its manifest, a gateway that died there would leave one that nobody can abort.

**Cost.** A completion is mostly a transaction of two shards.

**Test.** `test_of_a_completion_and_an_abort_exactly_one_succeeds` in `crates/cli/tests/e2e/s3/test_races.py`.
