# 910: `admin drain` waited for ever once it had been cancelled

**Showed.** After `drain --cancel` from another terminal, the first command went on saying that volumes were left to move.

**Cause.** It counted a disk that is in service as one more volume to wait for.

**Fix.** It ends with exit code 1, and says why. So it does when a forgotten disk of the node comes back during the drain: a second run drains that one too.

**Test.** `910-cancelled-drain-waits-for-ever.py`.

**Cost.** None.
