# 4382: a retried completion or batch of deletes is refused though it has applied

**Found by** a tester of the fix of [3601](3601-a-retry-applies-again-if-its-first-try-is-unseen.md). ec2acdd3 refuses both too.

**Showed.** The answer to a completion was lost, and its directory was then closed to the user. The SDK's retry got 403, though the object was saved. The retry of a `DeleteObjects` got 404 once the emptied bucket had been removed.
Nothing applies twice, and nothing is lost.

**Cause.** Both fail before they look for their receipts. A completion first reads the key with its user's rights, and a batch first requires its bucket.

**Fix.** Both look for their receipts after such a refusal, as a put and a single delete do. A batch whose bucket has gone goes on if any of its keys has a receipt, and then answers each key by itself.

**Test.** `4382-retried-completion-or-batch-is-refused-though-it-applied.py`.
