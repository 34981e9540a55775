# 3407: a retried completion got 404 once its object had been taken

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** The answer to a completion was lost, and a consumer moved the object away. boto3's retry got `NoSuchUpload`.

**Cause.** A completion whose upload had ended looked for its object only in what the key held now.

**Fix.** A retry searches the key's recent versions, as that of a put does since 3341.

**Cost.** The reads of that search.

**Test.** `3407-retried-s3-completion-is-refused-once-its-object-is-taken.py`.
