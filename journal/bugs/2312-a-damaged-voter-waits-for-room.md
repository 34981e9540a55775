# 2312: a damaged voter waits for room for a second copy

**Found by** the review of f470ff93.

**Showed.** A voter with a damaged store and 30 MiB free exited at each start.

**Fix.** Only in part, by [2307](2307-voters-exited-when-another-program-filled-their-disks.md). It now waits, and mends itself once it has room.

**Why it stays open.** Without room, the damaged store must go before its successor is whole. Healthy leaders do not show that this is safe: in [107](107-one-bad-block-cost-every-group.md) the others met their own bad blocks only when they sent their snapshots. The damaged store may be the last copy of those rows.

**Tests.** `damaged-voter-without-room-stays-down.py` is expected to fail. It requires that the voter returns by itself once it has room.
