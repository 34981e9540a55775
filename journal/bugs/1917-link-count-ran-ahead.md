# `st_nlink` ran ahead of the region

**Found by** the review of f470ff93, and by the audit's seed 620001.

**How it showed.** The primary removed one of a file's two names. The west showed one link, and after that still found the removed name.

**Cause.** Lookups read at the tide mark. The list of names has no history, so its count was the shard's newest.

**Fix.** A shard remembers the counts before its last 1,024 changes to such lists, in memory. Outside the primary a count is of the time that the client has seen, which for `stat` is that of its lookup. No format changes, and old mounts gain too.

**The option that lost.** Waiting until the tide mark has passed the row would stop `stat` in a cut, where the mark stands still.

**Cost, and what is left.** Up to 64 KiB for a shard that has links. `fstat` alone can show a count that is half a second older than the mark.
A replica that has just been loaded, or has made more changes than that since the mark, still gives a newer count.

**What became of that.** The newer count is [3111](3111-link-count-runs-ahead-in-an-outage.md). The older one breaks no promise: a region may lag, and the count is never older than anything that the same mount has seen (P7a).

**Test.** `1917-link-count-runs-ahead-of-the-region.py`.
