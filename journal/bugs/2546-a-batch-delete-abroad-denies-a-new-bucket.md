# 2546: a batch delete in another region denies a new bucket

**Found by** a tester of the clients.

**How it showed.** `DeleteObjects` gave `NoSuchBucket` for a bucket that the primary had just confirmed.

**Cause.** It looked in its own region, which lags.

**Fix.** It catches up first.

**Options that lost.** Catching up only after a no would pass over a bucket that has just been deleted.

**Cost.** A round trip to the primary for each batch.

**Test.** `2546-s3-batch-delete-abroad-denies-a-new-bucket.py`.
