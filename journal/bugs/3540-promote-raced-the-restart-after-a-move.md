# 3540: `promote` finished a move to a lost region, and then said no

**Found by.** A tester of the fix of [3484](3484-a-move-to-a-region-that-is-lost-stopped-the-cluster.md), which caused it.

**Showed.** On real nodes, `promote east --lost west` made the dead west the primary, and exited with 1: "east is the primary, and is not said to be lost". A second run worked, and nothing was lost.

**Cause.** The nodes restart once the move is finished. The command asked them again at once, got no answer, and judged by its old map. In the simulator they had always come back in time.

**Fix.** After it has finished a move, the command waits until a node tells of the next epoch. That costs nothing.

**Test.** `3540-promote-after-an-accepted-move-leaves-the-lost-region-primary.py`.
