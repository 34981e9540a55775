# 3334: an SDK's retry of a put got `QuotaExceeded` for the room of its own object

**Found by** a tester of the clients and connectors.

**Showed.** A put of 3 MB into a quota of 5 MB was saved, and its answer was lost. The retry got 403.

**Cause.** The quota refused the upload before the gateway had looked for the object of an earlier try.

**Fix.** That of [3333](3333-a-retried-copy-was-refused-for-its-own-object.md): before it refuses a retry, the gateway looks for that object.

**Cost.** None beyond that of 3333.

**Test.** `3334-retried-s3-put-is-refused-for-the-room-of-its-own-object.py`.
