# 3335: a second `restore --at` of one time took an object's metadata away

**Found by** a tester of the clients and connectors. It was a regression.

**Showed.** An object had been appended to. The first `restore --at` brought it back whole. The second gave its compressed bytes with no `Content-Encoding`.

**Cause.** The shard empties the digests that a new version has in common with the old one, since they describe the old bytes. The second restore saved the same digests, and they were right.

**Fix.** A restore's save says that its attributes were read together with its bytes, and the shard then leaves them.

**Cost.** None.

**Test.** `3335-second-restore-at-loses-s3-metadata.py`.
