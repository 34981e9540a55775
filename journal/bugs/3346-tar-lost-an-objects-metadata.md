# 3346: `tar --xattrs -x` on a mount lost an object's S3 metadata

**Found by** a tester of the clients and connectors. It was a regression.

**Showed.** Objects that were archived from a mount and unpacked onto it had no `Content-Encoding`, type or metadata.

**Cause.** GNU tar makes an empty file, sets its attributes, and then writes it. The shard took the digests for those of the empty version, and emptied them at that write.

**Fix.** The first write to an empty file leaves its digests. Those of an object that really was empty name the length 0, so they do not count for the new bytes.

**Cost.** None.

**Test.** `3346-tar-with-xattrs-loses-an-objects-metadata.py`.
