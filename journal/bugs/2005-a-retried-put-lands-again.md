# 2005: a retried S3 put lands again

**Found by** the review of f470ff93.

**How it showed.** Two puts of one thread both succeeded, and the key then went back to the first. In one script a paused gateway woke, and in the other a request was held up in the network after its gateway had answered 500.

**Cause.** A save was tied neither to its caller nor to what the key held. Its deadline is in cluster time, which stands still in an outage.

**Fix.** The gateway reads the key, asks the kernel whether the caller has hung up, and writes on the premise that the key is unchanged. Whatever the caller does after giving up comes after that reading, so it makes the premise false. Deletes, copies and completions do the same. An object also notes the SDK's id of its call, so a retry knows its own work.

**Options that lost.** A request id from `amz-sdk-invocation-id` covers only AWS's SDKs. A deadline from `x-amz-date` trusts the caller's clock. Holding back the 500 fails once the caller times out first. We built none of them.

**The rest.** The first fix said "unchanged" by `Onto::Follow` and `Onto::Nothing`. That left a key that was free again after a put and a delete, a put that must replace the file, a busy key, parts, buckets and `dir/` keys. Now each names the entry that it read, or has the shard check in its history that the name has been free all along. A busy key is [paused](2662-a-completion-onto-a-busy-key-starves.md). The client asks about the caller before each new request, since one that is sent again may reach a directory that was pruned and made anew, and has no history.

**Cost.** A lookup for each write, and a second descriptor for each connection. Racing writes of one key take turns. The check of a free name and the pause need `finalize`.

**Test.** `2005-s3-retried-put-lands-again-after-a-pause.py`, `2005-s3-put-answered-500-undoes-a-later-put.py`, `crates/cli/tests/e2e/s3/test_races.py` and `crates/cli/tests/e2e/s3/premises.rs`.
