# 2210: a revoked key comes back by `restore`

**Found by** the review of f470ff93.

**How it showed.** A user revoked a key and restored its file, and it was served again.

**Cause.** The signed record was valid in any file of that name, and the history keeps it.

**Fix.** The record names its file's inode, which no copy or restored version has. A key of 0.2.0 names none, and counts only in the first version of a file. That still let a copy or `restore --at` bring one back, so its revocation now leaves a second, empty file `KEY.revoked`, which counts if it is root's or the user's.

**Options that lost.** Purging the history would not reach a snapshot or a copy.

**Cost.** A key whose file was removed by mistake must be made anew. A request with a key of 0.2.0 takes one more lookup. A revocation by 0.2.0 leaves no such file, so nothing tells that key's copy from its original.

**Test.** `2210-s3-revoked-key-comes-back-by-restore.py`, and `a_revoked_key_stays_so_when_its_bytes_are_saved_again`.
