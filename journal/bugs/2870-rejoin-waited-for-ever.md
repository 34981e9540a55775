# 2870: `rejoin` waited for ever once the map had moved on

**Found by** reading the other `admin` commands for the cause of 2761.

**Showed.** A `rejoin` was still waiting for its region 30 s after that had been retired.

**Cause.** It waited for the region to have the epoch and the primary that the command had begun with.

**Fix.** Each turn goes by the survivors' present map, and fails if the region takes no part. The last wait of `place` had the same mistake, by reading, and also took another command's placement for its own. It now fails in both cases.

**Options that lost.** A deadline: catching up may rightly take hours.

**Cost.** One more call in each turn.

**Tests.** `2870-rejoin-waits-for-ever-for-a-retired-region.py`.
