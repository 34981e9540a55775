# 3142: a quota stays exceeded if all voters die between a write and its purge

**Found by** the author of the fix of [2707](2707-a-quota-stayed-exceeded-after-a-failover.md).

**Showed.** A write took the room of a removed file, and all three voters were killed within milliseconds of its commit. Nothing was purged, and a `restore` then left 1,800 live bytes in a quota of 1,000. Nothing is lost, and the quota refuses further growth.

**Cause.** A loan was kept only in the memory of shard 0's voters. A new ledger could not tell the excess from that of a lowered limit, for which nothing may be purged.

**Fix.** The ledger logs each loan on shard 0 before it gives it, and logs its end afterwards. A new ledger reads the open loans before its first sums, and repays them before it admits any restore. It keeps a loan for as long as its write may still be under way, and tries for a minute if the history cannot give way at once.

**Options that lost.** A mark in the write's own entry would save a round trip, but a move is decided by the coordinator, and a new ledger would have to search every shard. It was not built.

**Cost.** A write that takes the room of history waits for one more entry of the log. It needs `finalize`. Until then the voters are only told of each loan, as before.

**Test.** `3142-quota-stays-exceeded-if-all-voters-die-before-the-purge.py`.
