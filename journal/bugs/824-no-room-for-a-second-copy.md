# 824: a node with no room for a second copy of what it must replace needs an operator

This is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

This is what [523](523-a-disk-over-half-full.md) left.

**Showed.** A voter had a bad block in its store, and less room than the store takes. It stopped at every start, and lost nothing. By reading, so does a node that must replace one shard which is larger than its free room.

**Cause.** A damaged store is kept until the node has caught up, and a shard's old state until its successor is whole. Either may be the last copy ([123](123-flaky-syncs-erased-the-stores.md)).

**No fix is possible for every case.** If all of a store is unreadable, or the state is one shard, the old and the new must be on the disk together, or the old must go first. A peer that offers a snapshot
has not thereby shown that it can read it to the end: in [107](107-one-bad-block-cost-every-group.md) none could. So the old state must stay, and no loss of data comes before service.

One bad block could be mended in less room, by sharing the sound tables with the old store as [825](825-a-bad-index-cost-the-whole-store.md) does, and dropping only the groups that the block touches. That was not tried.

**Test.** `2312-damaged-voter-without-room-stays-down.py`, which requires what does happen.
