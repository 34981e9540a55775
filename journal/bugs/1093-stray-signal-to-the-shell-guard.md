# 1093: a stray `SIGUSR1` made the guard abort a living mount

**Showed.** After `kill -USR1` of the guard of a mount that has `fusectl`, the mount ended, and the files that were open were not saved.

**Cause.** That guard is a shell. It hears of the mount's death by this signal, and cannot tell the sender. [1044](1044-stray-signal-sets-off-the-guard.md) had fixed only the other guard.

**Fix.** At the signal it looks in `/proc` whether the thread that started it is gone, and otherwise waits on. If it may not look, it aborts as before.

**Test.** `1093-stray-signal-makes-the-guard-abort-a-living-mount.py`. The script of [892](892-killed-mount-left-callers-hanging.md) shows that it still aborts.

**Cost.** None.
