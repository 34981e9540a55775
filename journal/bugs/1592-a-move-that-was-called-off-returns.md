# 1592: a move of the primary that had been called off was finished later

**Shows.** A move from east to west is interrupted when only the west has accepted it. While the west is down, `move-primary east` calls it off, and a file is saved. With the east out of reach, either `move-primary west`
or `promote west` then enacts the old cut, and the file is gone. Somebody who had written none of it found both by reading, and showed them on real processes.

**Cause.** A command that ended an interrupted attempt took its quorum from the regions that it saw fenced, so two commands need not meet at any node.

**Fix.** The old primary accepts a move before any other region is offered it. `move-primary` ends an attempt only with the old primary, and finishes one only with all regions that the attempt needed.
A voter that is sure of no log may have forgotten what it accepted, and counts only with its whole set. To have calling off need the target too was shorter, but a dead target would then stop all writes.

**The price.** If the target dies just after the old primary has accepted, writes wait for its return.

**Test.** `a_move_that_the_primary_has_called_off_alone_is_never_finished`, in the simulator.
