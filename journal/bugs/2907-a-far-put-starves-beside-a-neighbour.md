# 2907: a far S3 put starves beside a neighbour that comes and goes

**Found by.** A tester of the fix of 2662.

**Showed.** While the primary put and deleted `p/q/lock` in a loop, a put of `p/q/own` from 150 ms away got 503.

**Cause.** The put makes its parents and saves in separate round trips, and each delete prunes them in between.

**Fix.** A writer that finds a parent missing for the second time takes an advisory lock for the *path* of each parent. Such a lock needs no directory to exist. A gateway looks at that lock before it prunes, and leaves the directory alone. The writer's gateway prunes after it has unlocked. Python's and the command line's saves, which make pruned directories again too, take the same locks.

**Options that lost.** Neither was built. A mark that pruning spares could be set only on directories that the writer itself has made, and the neighbour is always first. A claim in the directory, as a mount takes, is a round trip late for the same reason.

**Cost.** Each pruning takes one more read. If a writer dies with the locks, an empty directory can stay, which S3 does not list.

**Test.** `2907-far-put-starves-beside-a-neighbour-that-comes-and-goes.py`.
