# 2211: a presigned listing of a prefix lists the whole bucket

**Found by** the review of f470ff93.

**How it showed.** The holder of a URL for `shared/` emptied its `prefix`, and was shown `hidden/plan`.

**Cause.** A version 2 signature does not cover `prefix`.

**Fix.** No listing is served with version 2.

**Options that lost.** Refusing only a request that has a prefix does nothing, since the holder can take it out.

**Cost.** Programs must presign listings with version 4. boto3's version 2 URL for a bucket was already refused unless its holder added a slash.

**Test.** `2211-s3-presigned-listing-of-a-prefix-lists-the-bucket.py`, and `crates/cli/tests/e2e/s3/test_vocabulary.py`.
