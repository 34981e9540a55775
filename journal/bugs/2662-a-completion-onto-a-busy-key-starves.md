# 2662: a completion onto a busy key starves

**Found by** a tester of the fixes to S3's conditions.

**How it showed.** While the primary put a key every 50 ms, a completion from 150 ms away got 503 at its timeout. It was a regression of a03d70f0.

**Cause.** A completion saves only onto the version that it has read, which from afar is a round trip old. Puts and deletes dropped that premise after two seconds, and so could land late.

**Fix.** After two seconds of lost races a write pauses the name, as a mount's truncation does. Other saves then wait, and its own names the pause and passes. No write drops the premise on its key. Each try searches only the new part of the key's history for the upload's object.

**Options that lost.** Dropping the premise would let two completions of one upload both save. That is still done until `finalize`, since a replica of 0.2.0 would not let the save pass.

**Cost.** The key's other writers wait for a round trip, or for 10 s if the gateway dies just then.

**Test.** `2662-s3-upload-onto-a-busy-key-is-never-completed.py`, and `crates/cli/tests/e2e/s3/premises.rs`.
