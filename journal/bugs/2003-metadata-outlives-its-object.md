# 2003: S3 metadata outlives its object

**Found by** the review of f470ff93.

**How it showed.** After `put --replace`, `rclone move` took the new version for the one that it already had, and deleted it without copying it.

**Cause.** A rewrite keeps extended attributes. The digests name their version, but the metadata, where rclone keeps the time, did not.

**Fix.** If a file has digests of another version, it has no metadata and no content headers. A file with no digests keeps those that were set by hand.

**Options that lost.** Having the shard drop `user.s3.*` at a rewrite would teach it S3, need `finalize`, and leave the files that are already wrong.

**Cost.** A file that is edited or copied without S3 also loses its `Content-Type`.

**Test.** `2003-s3-metadata-outlives-its-object.py`.
