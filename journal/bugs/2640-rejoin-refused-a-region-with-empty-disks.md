# 2640: `rejoin` refused a region that came back with empty disks

**Found by.** A tester of the fixes to a change of primary. It was a regression of dbebe018.

**Showed.** `rejoin --yes` said that the region's tree cannot be read, and to retry. There was no tree.

**Cause.** A region counted as empty only if no node reported a log. But a founding voter makes its groups' logs on an empty disk too.

**Fix.** A log that ends where every group begins counts as empty. Disks that are only unmounted look the same, so each node also says whether its durable mark is ahead of its log. If one is, `rejoin` says just that, and wants `--lose-files`.

**Options that lost.** Always refusing, with a true message. It was not built, since f470ff93 rejoins a rebuilt region without a flag.

**Cost.** One more field in a node's standing. A node without a `mark_dir` cannot tell an unmounted disk from a new one.

**Test.** `tests/regressions/regions/2640-rejoin-refuses-a-region-with-empty-disks.py`, and `2640-rejoin-takes-unmounted-disks-for-empty.py`.
