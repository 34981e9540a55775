# 3521: a retried S3 put applies twice if its directory was moved, or its version was purged

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** The answer to a put was lost. If the key's directory was then moved, the retry left a second object. If four more puts in a full quota purged its version, the retry brought the old state back.

**Cause.** The gateway knows a retry by the object that its first try saved, and searches only what was at that path and can still be read.

**Open.** It was found at the end of the work, and no fix has been built. The shard would have to remember the SDK's id of the call, as it does a client's request id. The same script first showed [3406](3406-a-retried-put-undid-an-append.md), which is mended.

**Test.** `retried-s3-put-applies-twice-after-a-move-or-a-purge.py` is expected to fail.
