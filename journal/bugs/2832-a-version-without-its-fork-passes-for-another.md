# 2832: a version without its fork passes for another

**Found by.** The author of the fix of [2103](2103-a-lost-version-passed-for-the-survivors.md), which leaves it.

**Showed.** After a rejoin or a restore, a version from a spool, a repeated request or a write-only file can pass for another of its length.

**Cause.** Such a version does not name its history.

**Open.** No fix has been built for it.

**Test.** `testing/simulator/tests/simulated/primary_changes/old_clients.rs`.
