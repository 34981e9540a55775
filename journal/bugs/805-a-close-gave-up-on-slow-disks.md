# 805: a close was refused because all of its disks were slow

**Showed.** In the simulator, with disks that took 4 to 6 s for each call, the close of a file whose span was stored failed as unreadable.

**Cause.** The look for a file's blocks that [102](102-open-files-across-a-repair.md) added gave each disk 3 s, however long the others took.

**Fix.** As in a write, only the last few disks have a short limit, which grows with the time that the others took.

**Test.** `a_close_waits_for_disks_that_are_all_slow`, and `but_not_long_for_one_that_hangs`.

**Cost.** While more of a span's disks hang than it has parity, each look takes 15 s.
