# 1042: a holder's `exec` beside its child's unlock could hang its log for good

**Showed.** On Linux 6.18.44, at the 105th try. Many of the others took two seconds.

**Cause.** An unlock saves the files of the lock's holder, which need not be the caller. With the draft in hand the mount asked whether that holder is a shell.
[1038](1038-exec-hangs-a-file.md) had taken the thread of any save to be waiting for the answer.

**Fix.** That look is given up if the holder is in `exec`. So is the look at its descriptors after a failed save, which we found by reading and have no test for.

**Test.** `1042-exec-beside-a-childs-unlock-hangs-the-log.py`. It is a race, and may pass without the fix.

**Cost.** The start of a thread for each close or `fsync` that saves a log.
