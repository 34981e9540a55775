# 2021: `If-Match` fails though the ETag matches

**Found by** the review of f470ff93.

**How it showed.** About 70 of 100 racing puts got 412, though the ETag never changed.

**Cause.** The save required the very version that had been read before the body.

**Fix.** The condition is tested just before the save, and again if another write has come between.

**Options that lost.** The shard could compare the attribute, but would have to know how S3's ETags name their version.

**Cost.** None.

**Test.** `2021-s3-if-match-fails-though-the-etag-matches.py`.
