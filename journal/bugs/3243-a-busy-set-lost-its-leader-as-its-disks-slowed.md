# 3243: a busy set lost its leader as its disks slowed down

**Found by** a tester of the fixes to the core. It came with the second fix of [2406](2406-a-timed-out-write-landed-after-the-next.md).

**Showed.** Under eight writers the voters' syncs slowed by steps to 1.8 s, and all calls failed. Before that fix, all had succeeded.

**Cause.** By reading: reads now wait for overdue entries, and writers read first. So they fell into step, and the log ran empty. A full pipeline had committed once a sync, and so had hidden [3241](3241-slow-syncs-left-a-set-with-no-leader.md).

**Fix.** A leader whose own syncs are slow gets more time to commit, as the page of 3241 describes.

**Cost.** On such disks a read of a busy shard still takes up to a commit's time.

**Test.** `3243-busy-set-loses-its-leader-as-its-disks-slow-down.py`.
