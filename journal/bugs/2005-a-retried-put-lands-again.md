# 2005: a retried S3 put lands again

**Found by** the review of f470ff93.

**How it showed.** Two puts of one thread both succeeded, and the key then went back to the first. In one script a paused gateway woke, and in the other a request was held up in the network after its gateway had answered 500.

**Cause.** A save was tied neither to its caller nor to what the key held. Its deadline is in cluster time, which stands still in an outage.

**Fix.** The gateway reads the key, asks the kernel whether the caller has hung up, and writes on the premise that the key is unchanged. Whatever the caller does after giving up comes after that reading, so it makes the premise false. Deletes, copies and completions do the same. An object also notes the SDK's id of its call, so a retry knows its own work.

**Options that lost.** A request id from `amz-sdk-invocation-id` covers only AWS's SDKs. A deadline from `x-amz-date` trusts the caller's clock. Holding back the 500 fails once the caller times out first. We built none of them.

**Cost.** Some lookups for each write, a round trip more for an overwrite from afar, and a second descriptor for each connection. Racing writes of one key take turns, and a far gateway could lose for ever. So after two seconds a put or delete goes without the premise, and can then still land for the few seconds of its deadline. So can one whose key is free again after a put and a delete, or which must replace the file or narrow its mode, since `Onto::Follow` cannot. Parts, buckets and `dir/` keys have only the check of the caller.

**Test.** `s3-retried-put-lands-again-after-a-pause.py`, `s3-put-answered-500-undoes-a-later-put.py` and `crates/cli/tests/e2e/s3/test_races.py`.
