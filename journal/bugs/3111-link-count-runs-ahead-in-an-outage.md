# 3111: `st_nlink` runs ahead of a region whose tide mark stands still

**Found by** the author of the fix of [1917](1917-link-count-ran-ahead.md), which leaves it.

**How it shows.** One replica set of the primary is down, so another region's tide mark stands. A shard of another set makes over 1,024 changes to links. The region then counts other names than it lists.

**Cause.** The list of a file's names has no stored history, and a shard remembers only its last 1,024 counts, in memory. By reading, a replica that is loaded anew lacks them too. Killing and restarting a node did not show that.

**Fix.** Each change of a list now stores the count that it ends, and those rows are pruned with the shard's other history. A count also says when it began. So a replica that no longer has the count of the time that it is asked for says "retry", and never gives a later one.

**Before `finalize`** no new row may be stored, so the last 1,024 counts are still in memory. Beyond those, or after a restart, `stat` of a file whose names have changed since the mark waits for the mark.
One case is left at that level: a replica that has restarted gives 1 for a file that has lost all but one name since the mark. Nothing that 0.2.0 stores shows that the file had a list.

**The option that lost.** Always waiting for the mark would stop `stat` for a whole outage.

**Cost.** Two small rows for each `link`, and for each removal or move of a linked name, until the retention ends.

**Tests.** `3111-link-count-runs-ahead-in-an-outage.py`; `a_count_of_the_past_is_right_until_it_is_pruned_and_then_unknown`.
