# 119: an outage without a leader used up the retention

**Showed.** Two voters waited for the third, and a file that had been removed just before was purged on its return.

**Cause.** The clock ran whenever most voters heard each other.

**Fix.** History ages by [uptime](118-set-pruned-early.md), which only leaders count. And the clock stops after 10 s without a leader, so that open files and stored replies do not age either.

**Test.** `119-outage-that-waits-for-an-operator-uses-up-the-retention.py`, `clocks::an_outage_without_a_leader_does_not_count_either`.

**Cost.** The deadlines of writes stand still in such an outage too, as in any other.

**Failed attempt.** The clock first stopped as soon as there was no leader. A client that connected during the first election then reckoned the time too late, and a write that it had given up was applied after its timeout (`late_requests.rs`).

**A hole, since mended.** While one of several replica sets was down, the shards of the others went on ageing. Without the coordinator's set nothing can be restored, and their files were purged as soon as it was back.
A leader now takes back the uptime of each round of pruning in which some set did not answer. See `clocks::nor_toward_that_of_the_files_of_another_set`. That costs each node of the primary one call to each further set every 2 s,
and no removed file is purged while a set is down, as was so already with several regions.
