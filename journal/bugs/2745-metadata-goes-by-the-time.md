# 2745: S3 metadata goes by the time and not the bytes

**Found by** a tester of the clients.

**How it showed.** A rewrite on a mount that kept the length and the time kept the old bytes' metadata. A `touch` and a move by link lost that of unchanged bytes.

**Cause.** [Our fix](2625-a-hard-link-loses-its-metadata.md) told a link from a rewrite by length and time.

**Fix.** A save of other bytes empties the digests that the file would take over, and a link or copy keeps them. Metadata goes by that, and by the length.

**Options that lost.** The gateway alone cannot tell: a link and an update in place both give the same inode a new id, and a large file's entry has no checksum. So the shard now knows the name of one attribute, which [we had avoided](2003-metadata-outlives-its-object.md).

**Cost.** It needs `finalize`. A link of an object from before then still goes by the time. A writer that keeps length and time and also sets an attribute in the same save passes for `cp -a`.

**Test.** `2745-s3-metadata-goes-by-the-time-and-not-the-bytes.py`.
