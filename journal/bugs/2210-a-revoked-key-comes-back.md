# 2210: a revoked key comes back by `restore`

**Found by** the review of f470ff93.

**How it showed.** A user revoked a key and restored its file, and it was served again.

**Cause.** The signed record was valid in any file of that name, and the history keeps it.

**Fix.** The record names its file's inode, which no copy or restored version has. A key of 0.2.0 names none, and counts only in the first version of a file.

**Options that lost.** Purging the history would not reach a snapshot or a copy.

**Cost.** A key whose file was removed by mistake must be made anew. A key of 0.2.0 can still be brought back by its own user or root, by saving its bytes again, as `restore --at` does.

**Test.** `s3-revoked-key-comes-back-by-restore.py`.
