# 2119: a change of the primary that was run again failed while the nodes restarted

**Found by.** The review of f470ff93.

**Showed.** `move-primary` or `promote`, run again just after a kill, exited with 1 at once: "no metadata node answers".

**Cause.** The command greeted each node once, and all of them restart together in a change.

**Fix.** It tries until `--timeout`.

**Cost.** Against a region that is really down, the command now takes its timeout to fail.

**Test.** `tests/regressions/regions/2119-change-of-primary-run-again-fails-while-nodes-restart.py`.
