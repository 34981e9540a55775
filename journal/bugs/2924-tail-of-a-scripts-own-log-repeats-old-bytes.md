# 2924: `tail -F` of a script's own log repeats old bytes after a rotation

**Found by.** A tester of the fixes to the mount.

**Showed.** Another mount emptied the log, and the script appended. `tail` printed the old line again, or died of `ESTALE`. f470ff93 does neither.

**Cause.** That of [2923](2923-a-reader-left-behind-mixes-two-versions.md), since 31f86601 gave a writer's descendants its clean draft.

**Open, and nothing was built.** See there.

**Test.** `tail-of-a-scripts-own-log-repeats-old-bytes-after-a-rotation.py`.
