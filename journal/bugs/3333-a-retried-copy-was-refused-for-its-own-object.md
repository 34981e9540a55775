# 3333: an SDK's retry of a copy was refused although the copy had been saved

**Found by** a tester of the clients and connectors.

**Showed.** The answer to a copy was lost. boto3's retry got 412 or 404, because the first try had changed the source's ETag, or the source had been rewritten or deleted since. An exclusive put of `dir/` got 412 for its own directory.

**Cause.** The gateway looked for the object of an earlier try only just before its save, after it had checked the source.

**Fix.** If the SDK says that a request is a retry, a copy first looks for that object. And no refusal of a retried put or copy is sent before the gateway has looked again. A directory does not say who has put it, so there the retry gets 500, which means "unknown".

**Cost.** A retry takes a search of its key's history.

**Test.** `3333-retried-s3-copy-is-refused-for-its-own-object.py`.
