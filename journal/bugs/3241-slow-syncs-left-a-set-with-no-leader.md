# 3241: syncs of 1.8 s left a set with no leader and no reads

**Found by** a tester of the fixes to the core.

**Showed.** Every sync of all three voters took 1.8 s. One write ended as unknown, and then no read was served.

**Cause.** A write waits for the log's sync and then the mark's, and a leader stepped down after 3 s with no commit. Each successor met the same with its first entry.

**A first fix** gave a leader 3 s and twice the time that its own last write had taken. That keeps it while disks slow down by steps ([3243](3243-a-busy-set-lost-its-leader-as-its-disks-slowed.md)). But an idle node does both syncs in one job, so when they slowed at once it learnt nothing before the 3 s were over.
And an election was given 2.4 s at most, which is less than one write.

**Fix.** The write that is still running counts too, for up to 10 s, as long as no other voter offers to lead. A voter withdraws that offer once its own write has taken half a second. So a leader whose disk alone is slow still makes way at once.
An election that follows a failed one also gets the time of one of the node's own writes for each failure, up to four.

**Cost.** If a leader's disk hangs while no other voter offers to lead, it steps down after 10 s where it took 3 s. Writes that take over 10 s on all voters still leave a set without a lasting leader, and `status` calls such disks hung.

**Tests.** `3241-slow-disks-leave-a-set-with-no-leader-and-no-reads.py`; `a_set_whose_disks_all_crawl_at_once_keeps_its_leader_and_can_elect_another`.
