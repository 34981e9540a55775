# 2017: an upload of related sources cannot be completed

**Found by** the review of f470ff93.

**How it showed.** Each completion of an upload that copied from a file and from an excerpt of it got 503.

**Cause.** To check that the writer may read a slice, the node looked only at the source's slice with the nearest start. That can lie within a longer one.

**Fix.** Each start now leads to the furthest end of the slices of its record that begin no later.

**Options that lost.** Testing all earlier slices would be quadratic in up to 10,000 extents.

**Cost.** None.

**Test.** `2017-s3-upload-of-related-sources-cannot-be-completed.py`.
