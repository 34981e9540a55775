# 2106: `drain` and `remove` let go of a lost region's only copies

**Found by.** The review of f470ff93.

**Showed.** After a promotion both commands said that each storage node of the lost region "can be switched off", while `lost-files` listed a file that only those nodes had.

**Cause.** Both asked only the regions that take part for their disks, and took "no disks" for "holds nothing".

**Fix.** Both refuse a node of a lost region, and name `rejoin` and `retire-region`. `--trust-marks false` had left out such a region in the same way, and now counts its nodes as not told.

**Options that lost.** A rule in the registry's `check_successor` would also stop the command of 0.2.0. It was not built, since it changes what a logged entry does.

**Cost.** A dead node of a lost region can be removed only after the rejoin.

**Test.** `tests/regressions/regions/2106-drain-and-remove-let-go-of-a-lost-regions-only-copies.py`.
