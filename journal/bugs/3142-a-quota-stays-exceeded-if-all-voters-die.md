# 3142: a quota stays exceeded if all voters die between a write and its purge

**Found by** the author of the fix of [2707](2707-a-quota-stayed-exceeded-after-a-failover.md).

**Showed.** A write took the room of a removed file, and all three voters were killed within milliseconds of its commit. Nothing was purged, and a `restore` then left 1,800 live bytes in a quota of 1,000. Nothing is lost, and the quota refuses further growth.

**Cause.** A loan is kept only in the memory of shard 0's voters. A new ledger cannot tell the excess from that of a lowered limit, for which nothing may be purged.

**Open.** No fix has been built. It needs the loan in the log, with an entry for each repayment.

**Test.** `quota-stays-exceeded-if-all-voters-die-before-the-purge.py` is expected to fail.
