# 5502: an S3 first try that came late undid a later put

**Found by** the review of b8b6e82a.

**Showed.** A proxy took in attempt 1, lost its client, and passed it on after attempt 3 and the client's next put. The key went back to the older bytes.

**Cause.** The gateway looked for a receipt only if the request called itself a later attempt.

**Fix.** Every request with a call id looks. A first try searches the last 16 directories that have had each part of its path, does not catch up with the primary for that, and goes ahead if it finds nothing.

**Options that lost.** To treat it as a retry, which the review ran, fails every write under a retention of less than ten minutes, and costs up to 1,024 reads. To ask only the present directory misses a plain case, by reading: a delete of the key prunes its prefix, and the receipt is in the pruned directory.

**Cost.** Two reads within the region for each part of the key, and one for the receipt. A first try can still apply late if its prefix has been emptied and made again over 16 times meanwhile.

**Test.** `s3/5502-*.py`.
