# 3341: an SDK's retry of a put applied twice once its key had been written again

**Found by** a tester of the clients and connectors. Release 0.2.0 has it too.

**Showed.** The answer to a put was lost, and a consumer moved the object away. The retry saved it again. A put with `If-Match` on which another client had built got 412, so a counter rose twice.

**Cause.** The gateway looked for the object of an earlier try only in what the key held now.

**Fix.** For a retry it also searches the versions that were replaced, removed or moved away in the last ten minutes, up to 256 of them.

**Cost.** Up to 256 reads for a retry on a busy key. Beyond that the retry counts as a new request, as every retry does in AWS's S3. s3.md says so.

**Test.** `3341-retried-s3-put-applies-twice.py`.
