# 2112: two promotions split the cluster

**Found by.** The review of f470ff93.

**Showed.** West and north, each cut off, were each promoted. After the cut both confirmed a create of one name.

**Cause.** Each had given the other up, so they never spoke again.

**Fix.** A primary asks the regions that it has given up for their maps, once a second (`metadata/src/rival.rs`). If one has given it up in turn, both work out the same order, and the lower refuses writes until an operator retires the other. `rejoin` of such a region lists and exports what it alone has, and then refuses, where it used to let it into the map and wait for ever.

**Options that lost.** A second flag for a promotion without most regions. It was not built: the documents say that the last region can be promoted as it is, and two operators who are cut off would both give the flag.

**Cost.** While they are cut off both still confirm writes. No rule can prevent that and still let a last region be promoted: see [2830](2830-no-lease-with-two-regions.md). At first the lower also confirmed writes for a moment after each restart. A process now asks once before it takes any, which holds its writes for up to 3 s while a lost region is out of reach.

**Test.** `tests/regressions/regions/2112-two-promotions-split-the-cluster.py`, and `the_lower_of_two_primaries_takes_no_write_after_a_restart`.
