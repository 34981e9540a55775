# 5015: service collapses when a voter returns

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in [outliers](../outliers.md) and [troubles-at-full-size](../troubles-at-full-size.md).

**Shows.** The simulator's test of 1,000 clients collapses at the hand-back on three seeds of three, and recovers in about 8 s. At full size, when all clients connected in one second, the longest wait was still growing in the eighth, at 7 s.

**Cause.** Not known. Holding the groups back only moved the collapse, and so did sparing the writers their dials to the new leader.

**Since [receipts](../receipts.md) and the clients' one timeout,** that test serves 100% in every second on its usual seed, and so do those of 4,000 clients. Other seeds, and the start at full size, have not been run.

**Fix left to try.** Spread the hand-back, and the clients' dials, over time.

**Test.** `5015-service-collapses-when-a-voter-returns.py` is expected to fail. It has 500 clients on loopback, and has not shown the bug.
