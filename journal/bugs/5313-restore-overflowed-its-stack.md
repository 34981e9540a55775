# 5313: `restore` of a deep tree overflowed its stack

**Found by** the review of b8b6e82a.

**Showed.** At some 400 levels, on every run.

**Cause.** The survey and the filling each nested a future for every level. Boxing bounds their size, and not the depth of a poll.

**Fix.** Each directory has a task of its own. The survey's other walks, and its drop, are loops. So are the making of `export`'s directories and the drops of its two chains of parents. `export` and `backup get` still keep a whole path for each open level, so their memory grows with the square of the depth.

**Test.** `tests/regressions/restore/5313-*.py`.
