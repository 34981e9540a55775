# 2313: callers hang after a mount is killed with its child

**Found by.** The review of f470ff93.

**Showed.** Callers can hang if a mount and its child are both killed. The script has not shown that here. The drain that waited for ever is [3144](3144-a-drain-waited-for-ever-once-its-room-was-taken.md).

**Cause.** It has not been established.

**Open.** No fix has been built for it.

**Test.** `mount-that-is-killed-with-its-child-leaves-callers-hanging.py`.
