# 786: a file could not be read through `O_RDWR` in a cut

**Showed.** In a cut-off region, `open(path, "r+")` gave `EROFS`. It had worked before the fix of 204. SQLite fell back to a read-only open.

**Cause.** Every open to write asked the primary to check its path.

**Fix.** An open with `O_RDWR` and without `O_TRUNC` succeeds if the primary refuses the check, or does not answer in two seconds. It keeps its lookups, and the first write or truncation through it checks those.

**Test.** `786-reading-through-o-rdwr-fails-in-a-cut.py`, which also writes after the cut, by a good path and by a stale one.

**Cost.** Such an open can wait two seconds until the cut is known. A `write` through it gives `EROFS` while the cut lasts.
