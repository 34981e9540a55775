# 2762: a drain across a promotion said that the node could be switched off

**Found by** a tester of the operator's tools.

**Showed.** With 48 volumes left to move, the node's region died and was given up. The drain exited with 0.

**Cause.** Each turn asked for the disks of the regions that take part, and took no disks for nothing left.

**Fix.** `drain` and `remove` ask for the disks of the node's own region. After each answer they refresh the map, and fail if that region is lost or retired.

**Options that lost.** Waiting on until the region rejoins: it may never, and the mark of the drain may have been lost with its history.

**Cost.** One more call in each turn.

**Tests.** `2762-drain-across-a-promotion-lets-go-of-the-only-copies.py`.
