# 3007: one erasure stopped a shard's copies while the tide mark stood

**Found by** a tester of the core, from a suspicion in the review of f470ff93.

**Showed.** One replica set of the west had no majority. Once an older file of the other set was purged, none of 16 new files was copied there.

**Cause.** Copies and erasures share a queue. An erasure must wait until the region no longer shows its file, and the page of work ended at the first one that had to wait.

**Fix.** An erasure that has waited for 3 s is left out of the page, which names the last number that it passed over. The storage node reads on from there. It already reads each whole queue again every 10 s, and so finds the erasure when that is due.

**The option that lost.** A first draft passed over erasures without telling the storage node. Behind more of them than one call looks at, about a thousand, the node's place in the queue would never have moved.

**Cost.** After a lag of over 3 s, room comes back up to 20 s later. Storage nodes of 0.2.0 still stop behind a full page of erasures.

**Test.** `3007-one-erasure-stops-a-shards-copies-while-the-mark-stands.py`.
