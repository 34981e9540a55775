# 3524: a second import took an object's metadata away

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** An S3 object was imported from a mount, touched, and imported again. Its copy then had no `Content-Encoding`.

**Cause.** It was a regression of the fix of 3336. The import now saves the next version of its copy, and the shard emptied the digests that both had, as in 3335.

**Fix.** The import says that its attributes were read together with its bytes, as a restore does.

**Cost.** None.

**Test.** `3524-second-import-loses-an-objects-metadata.py`.
