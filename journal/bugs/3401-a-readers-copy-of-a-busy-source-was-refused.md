# 3401: a reader's S3 copy of a busy source was refused

**Found by** the author of the fix of [3001](3001-a-copy-of-a-busy-source-undoes-a-put.md), which caused it.

**Showed.** A user who could only read a key that was put every 20 ms copied it from another region, and got 503. Release 0.2.0 made that copy.

**Cause.** A copy takes effect only while its source is unchanged, and only a user who could put the source was allowed to pause its writers.

**Fix.** The gateway pauses the source for any copy that has lost races for two seconds. So that readers cannot stop the writers, [all its copies share one pause](3339-copies-of-one-busy-source-took-turns.md), which lasts 5 s at most, and the writers then get as long without.

**Options that lost.** Copying the version that was read, with a condition on the target alone, needs no pause. But a client could then read the newer source, find the target unchanged, and later see the older bytes arrive there. No order of the requests explains that. It was not built.

**Cost.** A reader can slow a busy key's writers to half their rate, for each gateway. A copy that must read its whole source for a checksum, and takes over 5 s for that, still needs the source to rest. Its 503 is true.

**Test.** `3401-readers-s3-copy-of-a-busy-source-is-refused.py`.
