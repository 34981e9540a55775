# 1154: `admin retire-region` said "nothing was changed", and left the region without writes

**Showed.** The primary went down while the command waited for copies. It exited with 69. When the primary was back, the region was still being retired, and refused every write.

**Cause.** The fix of [215](215-nothing-was-changed.md) covered the commands that change the tree. `retire-region`, `place` and `replace` change the map several times, and ended with the error of the last.

**Fix.** The `admin` commands count their changes of the map in the same way. After the first, a refusal or "retry" from the cluster is an unknown outcome (74), and the command can be run again.

**Test.** `admin::a_retirement_that_loses_the_primary_does_not_say_that_it_changed_nothing`.

**Cost.** None.
