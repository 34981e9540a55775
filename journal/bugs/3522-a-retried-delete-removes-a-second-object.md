# 3522: a retried S3 delete removes a second object

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** The answer to a delete was lost, and another client made the key anew. boto3's retry deleted that object too, as it would in AWS's S3.

**Cause.** A delete leaves no trace of the call that made it.

**Open.** It was found at the end of the work, and no fix has been built. It needs the same record as [3521](3521-a-retried-put-applies-twice-after-a-move-or-a-purge.md). The same script first showed [3407](3407-a-retried-completion-got-404.md), which is mended.

**Test.** `retried-s3-delete-removes-a-second-object.py` is expected to fail.
