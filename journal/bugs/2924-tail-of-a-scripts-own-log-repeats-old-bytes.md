# 2924: `tail -F` of a script's own log repeats old bytes after a rotation

**Found by.** A tester of the fixes to the mount.

**Showed.** Another mount emptied the log, and the script appended. `tail` printed the old line again, or died of `ESTALE`. f470ff93 does neither.

**Cause.** That of [2923](2923-a-reader-left-behind-mixes-two-versions.md), since 31f86601 gave a writer's descendants its clean draft.

**Fix and cost.** Those of 2923. `tail` has an inode of its own, so `fstat` shows it the old length. After three idle looks it gets `ESTALE` and opens the name again, by the rule for [any reader of a rewritten file](3106-fstat-of-an-idle-reader-gave-estale.md).

**Test.** `2924-tail-of-a-scripts-own-log-repeats-old-bytes-after-a-rotation.py`.
