# 5501: one deep key crashed the S3 gateway

**Found by** the review of b8b6e82a.

**Showed.** After a put of a key with 200 parts or more, a listing of its bucket aborted the gateway, and then each other one that the SDK's retries reached. So did `DeleteBucket`.

**Cause.** The listing and the pruning of implied directories nested one future for each level. Boxing bounds a future's size, and not the depth of a poll.

**Fix.** Both keep their open directories in a `Vec`. Pruning also stops at the length of a key. `is_hollow` still recurses, within its bound of 32.

**Cost.** None.

**Test.** `s3/5501-*.py`.
