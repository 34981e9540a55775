# 2561: `move-primary` erased a diverged region's tree

**Found by.** A tester of the change of primary.

**Showed.** North had diverged after a restore, and was kept so that 100 files could be copied out. After a move between the other two regions it listed none of them.

**Cause.** On entering an epoch, a node emptied each replica that was beyond the cut, with no look at whether it had diverged.

**Fix.** A diverged replica keeps its store and its log. A move gives nothing up, so a replica that has committed more than its cut is marked as diverged too.

**Options that lost.** Refusing the move would not protect a region that is away, and a promotion cannot wait. It was not built.

**Cost.** None.

**Test.** `tests/regressions/regions/2561-move-primary-erases-a-diverged-regions-tree.py`.
