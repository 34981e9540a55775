# 3601: an S3 retry applied again if its first try could not be seen

**Found by** the author of the fixes of 3521 and 3522, which left it.

**Showed.** The answer to a delete was lost, and a user restored the object. The SDK's retry deleted it again. A retry also applied again in a directory that its user may not list, after the object's digests were removed,
for a `dir/`, for a bucket, and after ten minutes or a shorter retention.

**Cause.** A gateway keeps nothing. It knew a retry only by what the first try had left in the key's history, which it read with the user's rights. A delete left no sign of who made it.

**Fix.** Idempotency keys, which we call receipts. Each write of the gateway carries a hash of the SDK's call id and the key, or of the upload's id. If the write changes anything, its shard keeps that receipt in the same log entry, under the directory and the user, for the retention period.
A retry reads the key, and then asks each directory that has had the key's path, with the gateway's own rights. If it finds the receipt it succeeds and changes nothing. The search of versions (`recent.rs`) has gone.

**Options that lost.**

- The receipt in the version's row of history. A first put ends no version and a change of a directory's mark ends none of its name, so there would be three places to search.
- The receipt in the object's attributes, as before. Readers see it there, and writers can remove it. Kept by user in a table that no call lists, it can be neither forged nor overwritten.
- The shard's cache of replies. Its key has the time of the first sending, which another gateway does not know.
- To ask all shards, and not search for directories. That has no gaps, but a retry would fail while any shard is away, and would multiply the load just when calls are being refused.

**Cost.** Two small rows for each write that has a call id. A first try makes no further request.

**What remains.** A retry that comes after the retention period applies again. One gets 500 if the retention is under ten minutes, or if a prefix of its key has been made and pruned over 1,024 times within the retention, where the old search looked back only ten minutes.
A client that sends no `amz-sdk-request` header makes a new call each time, as far as the gateway can tell.

**Tests.** Both scripts of 3601. That of 3600 now demands success where it demanded 500. The audit's judge of retries (`attempts.py`) took every answered delete, or put of `dir/`, to apply. It raised three alarms at retries that had found their receipts, and now demands that each call applies once.
