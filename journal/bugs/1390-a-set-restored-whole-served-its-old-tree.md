# 1390: a set that was restored from images served its old tree, though the storage nodes could have known

**Showed.** In a cluster of one region, the data and the marks of all three voters were put back from copies. A saved file was then "not found", and `status` said OK.
The first release says "retry" there, and `status` names the storage nodes that know better.

**Cause.** The storage nodes' testimony for voters was deleted with suspension, in the belief that the [durable mark](../durable-mark.md) covered it. An image of a whole machine has a mark that fits its data.
The scenarios that would have failed were changed to put back the data alone.

**Open.** The fix is to have the primary's metadata nodes tell its storage nodes again how far the groups have come (after a change of members, after a leap, and every five minutes), and ask those in reach at a start, with no quorum.
Such a build said "retry" on real processes. It had not been through the whole test suite in time.

**Test.** `only-region-restored-whole-serves-its-old-tree.py`.
