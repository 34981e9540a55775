# 1822: a quota was exceeded at a change of leader, and below a tree that had just been moved in

**Found by.** The review of f470ff93.

**Showed.** Quotas of 1,000 bytes held 2,000. A file deep in a tree took a quota of 100 kB to 1 MB, after the tree's move had returned.

**Cause.** A new ledger knew nothing of the last one's reservations. A move was answered before its label had spread.

**Fix.** Each node remembers the reservations of the writes that it is logging, and a new ledger asks all nodes for them before it reads any sums (`handover.rs`). A node that has died leads nothing, so its writes are in the sums or never will be. A move into a quota is answered once the ledger has seen its label spread.

The first version passed the script and failed in the simulator: the client sent the slow move again, and the repeat got the stored outcome at once. Repeats now wait too.

**Options that lost.** A new ledger could wait for the 10 s that a grant lasts. Every election would then stop writes near a limit for that long. It was not built.

**Cost.** A move of a directory into a quota takes as long as the spreading ([4261](4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md)). A node that still leads a shard but cannot be reached from the new ledger can still exceed a quota by the writes that it was logging.

**Test.** Both scripts `quota-is-exceeded-*.py`; `a_new_ledger_gives_out_no_room_that_the_last_one_has_reserved` and the test after it in `keeper/quotas.rs`.
