# 3242: a drain without room waited for ever beside a dead disk

**Found by** a tester of the fixes to the core.

**Showed.** As [3144](3144-a-drain-waited-for-ever-once-its-room-was-taken.md), with another storage node dead.

**Cause.** That fix judged a drain again only while every disk answered.

**Fix.** While a disk is silent, the command waits for the repair grace in place of its timeout, and then judges all the same.

**Cost.** None. The command still waits for as long as the other disks gain bytes, since it cannot tell the drain's from a writer's.

**Test.** `3242-drain-without-room-waits-for-ever-beside-a-dead-disk.py`.
