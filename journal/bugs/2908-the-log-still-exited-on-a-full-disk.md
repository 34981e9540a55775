# 2908: the log still exited on a full disk

**Found by** a tester of the fixes.

**Showed.** Voters that were restarted on full disks exited. The test of 2307 also failed when the disk was filled before the log had a free segment.

**Cause.** The fix of 2307 knew a full disk by the kind of its error, which the log dropped.

**Fix.** The log keeps that kind, and so waits as the store does.

**Tests.** `2908-voter-that-restarts-on-a-full-disk-exits.py`.
