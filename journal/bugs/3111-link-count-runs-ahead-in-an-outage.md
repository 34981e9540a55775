# 3111: `st_nlink` runs ahead of a region whose tide mark stands still

**Found by** the author of the fix of [1917](1917-link-count-ran-ahead.md), which leaves it.

**How it shows.** One replica set of the primary is down, so another region's tide mark stands. A shard of another set makes over 1,024 changes to links. The region then counts other names than it lists.

**Cause.** The list of a file's names has no stored history, and a shard remembers only its last 1,024 counts, in memory. By reading, a replica that is loaded anew lacks them too. Killing and restarting a node did not show that.

**Open, and nothing was built.** To store those counts would still leave the limit. To wait for the mark would stop `stat` for the whole outage. A whole fix keeps the lists' history as that of entries is kept.

**Test.** `link-count-runs-ahead-in-an-outage.py`, which is expected to fail.
