# 2312: a damaged voter waits for room for a second copy

**Found by** the review of f470ff93.

**Showed.** A voter with a damaged store and 30 MiB free exited at each start.

**Fix.** Only in part, by [2307](2307-voters-exited-when-another-program-filled-their-disks.md). It now waits, and mends itself once it has room.

**Given up.** Nothing was built. What follows shows that no fix can be both whole and safe.

A new store needs as much room as the old, whether it is copied or fetched from the others. So on such a disk some of the damaged store must go before its successor is whole. Dropping just the damaged table destroys its sound rows too, and uncovers older versions of them. Moving one group at a time frees nothing until the store is compacted, which the damage stops.
The rows that go are then on the other voters alone. The node cannot know that those will be able to read them when it asks: in [107](107-one-bad-block-cost-every-group.md) the others met their own bad blocks only when they sent their snapshots.
Two runs look the same to it until it has erased, and in one of them it has erased the last copy of a row. So it must either wait for room, or risk data that cannot be replaced, and we put the data first.

Having the others scan their stores just before would narrow that risk to the length of the fetch. That would be a fix for most cases, but not a safe one. Meanwhile the other voters serve, and the node's log says what it waits for.

**Tests.** `2312-damaged-voter-without-room-stays-down.py` is expected to fail. It requires that the voter returns by itself once it has room.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
