# 2004: an S3 copy undoes a confirmed put

**Found by** the review of f470ff93.

**How it showed.** A copy onto itself raced a put. Both got 200, and the key had the old bytes.

**Cause.** The copy read its source, and later saved with no condition.

**Fix.** The save names the source's entry as it was read, and the copy begins again if that has changed. The shards already check that for the symbolic links on a path, so it needs no `finalize`.

**Options that lost.** `Onto::Follow` would cover only a copy onto itself, and takes other rights than a put. Two crosswise copies could still swap their objects.

**Cost.** A copy between shards is always a transaction. A copy onto itself [pauses](2662-a-completion-onto-a-busy-key-starves.md) a key that never rests. Any other copy dropped the premise on its source after two seconds of lost races, which was [a bug](3001-a-copy-of-a-busy-source-undoes-a-put.md).

**Test.** `2004-s3-copy-undoes-a-confirmed-put.py`, `crates/cli/tests/e2e/s3/test_races.py`.
