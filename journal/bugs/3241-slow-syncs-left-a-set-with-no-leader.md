# 3241: syncs of 1.8 s left a set with no leader and no reads

**Found by** a tester of the fixes to the core.

**Showed.** Every sync of all three voters took 1.8 s. One write ended as unknown, and then no read was served.

**Cause.** A write waits for the log's sync and then the mark's, and a leader stepped down after 3 s with no commit. Each successor met the same with its first entry.

**Fix, in part.** A leader gets 3 s and twice the time that its own last write had taken when a sync ended. A disk that hangs ends no sync, so it gets no more time than before.

**Cost.** A leader with a slow disk takes longer to notice that its followers' disks hang.

**Open.** That keeps the leader while disks slow down by steps, but this bug's script, in which they do so at once, still fails. By reading, an idle node does both syncs in one job, so it learns nothing before the 3 s are over. And an election is given 2.4 s at most, which is less than one write. Neither has been changed.

**Test.** `slow-disks-leave-a-set-with-no-leader-and-no-reads.py` is expected to fail.
