# 1819: the store's sync could succeed just after a worker's had failed

**Found by.** The review of f470ff93.

**Showed.** By reading, in [124](124-a-failed-sync-lost-later-writes.md). No real kernel was made to fail a sync.

**Cause.** fjall's workers sync the same descriptor as we do, and Linux reports a failure once. fjall looks for a worker's failure before our sync, and not after it.

**Fix.** The store looks again after its sync.

**Options that lost.** A second descriptor would hear of the failure by itself. It would have to follow fjall's journals as they rotate, and cost a second sync. It was not built.

**Cost.** One more lock for each sync.

**The case that remains breaks no promise.** A worker lets go of the journal a few instructions before it makes its failure known. If it is descheduled just there for the whole of our sync, the failure is missed until the next write, which stops the node. But no client's confirmation rests on that sync: a write is confirmed by the log, which has its own descriptor. If the power is cut in between, the store is older than the node thought. The log is then played again, or else the replica knows of its loss and does not vote, as after any old disk.

**Test.** `crates/kv/tests/failed_sync.rs` fails a worker's `fsync`, and holds the worker until our sync has begun.
