# 3541: before `finalize`, a far mount cannot open a linked file in an outage

**Found by** a tester of the fixes to the core. The fix of [3111](3111-link-count-runs-ahead-in-an-outage.md) caused it.

**Shows.** A cluster of 0.2.0 has been upgraded, but not finalized. One replica set of the primary is down, and a job makes over 1,024 changes to links on a shard of another set. On a mount in another region, `cat` of that shard's files whose names have changed since the tide mark waits 30 s and gets `EAGAIN`. `tidewater cat` reads them. The older builds read them too, with a wrong `st_nlink`.

**Cause.** At that level the past counts are kept only in memory. Once the count of the mark is forgotten the node waits for the mark, and Linux wants a file's attributes before it opens it.

**The worse half.** The same memory is lost at a restart. A replica then gave 1 for a file that had two names at the tide mark and has lost one since.

**Fix.** No cluster runs at that level any more, so the counts in memory are gone. What remains is a region that reads, after the upgrade, at a mark from before it. A shard that is still at the first level now says "retry" for a list that it lacks, since the list may have ended after the mark. When the shard rises, it stores that time as the one up to which its counts are forgotten, as pruning does. A list that has not changed since the mark is counted as before.

**Options that lost.** Logging an entry on every shard at the start, so that none stays at the first level, would not help a region that is away. Storing the time at the rise to level 1 too would have changed what entries do that ec2acdd3 has already applied.

**What remains.** A cluster that ec2acdd3 has finalized has no such time. That matters only to a region whose mark has stood still from before that `finalize` until after this upgrade.

**Tests.** `a_count_that_ended_at_the_first_level_is_unknown` and `nor_is_it_1_once_the_other_name_has_gone`, which was the expected failure. The first used to demand the count, which nothing stores.
