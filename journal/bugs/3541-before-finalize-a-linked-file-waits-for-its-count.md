# 3541: before `finalize`, a far mount cannot open a linked file in an outage

**Found by** a tester of the fixes to the core. The fix of [3111](3111-link-count-runs-ahead-in-an-outage.md) caused it.

**Shows.** A cluster of 0.2.0 has been upgraded, but not finalized. One replica set of the primary is down, and a job makes over 1,024 changes to links on a shard of another set. On a mount in another region, `cat` of that shard's files whose names have changed since the tide mark waits 30 s and gets `EAGAIN`. `tidewater cat` reads them. The older builds read them too, with a wrong `st_nlink`.

**Cause.** At that level the past counts are kept only in memory. Once the count of the mark is forgotten the node waits for the mark, and Linux wants a file's attributes before it opens it.

**Open, and nothing was built.** We kept the fix of 3111, since a wrong answer ranks above service, and `finalize` ends both. A larger bound would only move the limit. A mend must drop counts by the slowest region's mark, which a shard's state does not know. The same memory is lost at a restart, which 3111's page describes.

**Tests.** `before_finalize_a_count_of_the_past_is_not_forgotten` and `nor_is_it_1_once_the_other_name_has_gone` are expected to fail. They lose the memory by a restart, and not by 1,024 changes. The tester's script needs the binary of 0.2.0, which CI does not have.
