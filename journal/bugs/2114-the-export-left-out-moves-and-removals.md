# 2114: the export left out moved directories and removals

**Found by.** The review of f470ff93.

**Showed.** Neither the files of a directory that was moved after the cut, nor a name that was removed, were exported or named.

**Cause.** The walk looked at a directory's own time only if it was empty, and saw only what the lost tree still had.

**Fix.** The walk passes "moved" down. It also lists each directory as it was at the cut, and names what has gone. If both sides have pruned that time, it goes by the survivors' names that are older than the cut, which are those that would come back. See [2107](2107-the-export-left-out-snapshots.md).

**Cost.** One more listing for each directory. A moved directory is copied whole.

**Test.** `tests/regressions/regions/2114-export-leaves-out-a-moved-directory.py` and `2114-export-leaves-out-removals.py`.
