# 2907: a far S3 put starves beside a neighbour that comes and goes

**Found by.** A tester of the fix of 2662.

**Showed.** While the primary put and deleted `p/q/lock` in a loop, a put of `p/q/own` from 150 ms away got 503.

**Cause.** The put makes its parents and saves in separate round trips, and each delete prunes them in between.

**Open, and nothing was built.** It could make them with a mark that pruning spares, and drop that after the save.

**Test.** `far-put-starves-beside-a-neighbour-that-comes-and-goes.py`.
