# 3406: a retried S3 put undid a confirmed append

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** The answer to a put was lost, and a mount appended to the object. boto3's retry saved the object again, or with `If-None-Match` got 412.

**Cause.** An append empties the digests, which name the call that saved the object, and the history lists no version from before an append. It was a gap in the fix of 3341.

**Fix.** The search also reads each file as it was before its recent appends.

**Cost.** One more read for each of up to 256 appends.

**Test.** `3406-retried-s3-put-undoes-an-append.py`.
