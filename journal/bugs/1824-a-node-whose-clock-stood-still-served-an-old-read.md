# 1824: a node whose clock stood still served an old read

**Found by** the review of f470ff93.

**Showed.** A node outside the primary was paused with its monotonic clock. When it woke it denied a file that had been saved in its region meanwhile.

**Cause.** Its lease on the tide mark went by the monotonic clock alone, which stands still while a machine is suspended.

**Fix.** A holder goes by whichever of its two clocks has run further. A giver still goes by its monotonic clock, so a wall clock that jumps can only end a lease early.

**Options that lost.** `CLOCK_BOOTTIME` knows only the suspensions that the kernel was told of. Asking the set at each read needs no clock, but costs every read abroad a round trip. Neither was built.

**Cost.** One reading of the wall clock for each read abroad. After a jump forward, reads wait for one round of gossip.

**Left.** A machine on which every clock stands still is [3143](3143-a-node-whose-clocks-all-stood-still.md).

**Tests.** `a_pause_that_only_the_wall_clock_shows_ends_a_lease_and_voids_the_echoes_under_way`; `1824-node-whose-clock-stood-still-serves-an-old-read.py`.
