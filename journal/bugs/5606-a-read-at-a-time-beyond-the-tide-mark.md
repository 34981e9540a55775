# 5606: a read at a time beyond the tide mark was said to show writes that a promotion cuts

**Found by** the review of b8b6e82a, in a caveat of primary-region.md. It had not been run.

**Showed.** It did not. With one of the west's two replica sets down, `cat --at` of a later time says "retry" there, though the file's own shard is up and serves earlier times.

**Cause.** The caveat had outlived its fault. Since the fix of [2505](2505-a-read-of-the-past-in-an-outage-stopped-a-client.md), `Client::at_date` waits until the region's tide mark has reached the date. Every `--at`, and Python's `at=`, goes through it.

**Fix.** The caveat is gone. No code has changed.

**Test.** `5606-read-at-a-time-shows-a-write-that-a-promotion-cuts.py` passes, on b8b6e82a too.
