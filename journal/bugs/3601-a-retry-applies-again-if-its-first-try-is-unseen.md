# 3601: an S3 retry applies again if its first try cannot be seen

**Found by** the author of the fixes of 3521 and 3522, which leave it.

**Shows.** The answer to a delete is lost, and a user restores the object. The SDK's retry deletes it again. By reading, a put or a delete also applies again after ten minutes or a shorter retention, and in a directory that its user may not list. So does the delete of `dir/` with objects below it.

**Cause.** A gateway keeps nothing. It knows a retry only by what the first try has left in the key's history, which it reads with the user's rights.

**Open, and nothing was built.** An exact answer needs a record of each call at the shard, under the SDK's id for it. That is a new stored format, or one more write for every call.

**Test.** `3601-retried-s3-delete-undoes-a-restore.py` is expected to fail. It shows only the first case.
