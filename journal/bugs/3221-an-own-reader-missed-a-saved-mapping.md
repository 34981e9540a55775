# 3221: an own reader missed a mapping that a close had saved

**Found by** a tester of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md), whose regression it is.

**How it showed.** A process opened a reader beside a write-only open, and later mapped the file, stored and closed. The reader's `sendfile` and mapping gave the old bytes for a moment more.

**Cause.** A write-back cannot drop a view's pages, since the view's read may be waiting for it. Only `fsync` and the periodic look made up for that.

**Fix and cost.** A close, a release, an unlock and a rename do too, for one notification to each view.

**Test.** `3221-own-reader-misses-a-mapping-that-close-has-saved.py`.
