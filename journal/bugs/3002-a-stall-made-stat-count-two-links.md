# 3002: a stall of a second made `stat` count two links

**Found by** a tester who paused two voters for three seconds.

**How it showed.** `stat` of a file with five names said 2, if any process had it open on that mount.

**Cause.** So that `fstat` answers in an outage, the mount made that number up after a second, for every caller.

**Fix.** Only `fstat` gives up, and it shows the last count that the mount had, as it does the last length. A call by path waits.

**Cost.** A linked file's first `fstat` waits too, if its names have never been counted and their shard is out of reach.

**Test.** `3002-paused-leader-makes-stat-count-two-links.py`.
