# 3106: `fstat` gave `ESTALE` to an idle reader of a rewritten file

This is the mended part of [1942](1942-fstat-of-a-rewritten-file.md).

**Found by** the review of f470ff93.

**Cause.** GNU `tail -F` takes a name that keeps its inode number for the same file, and only an error makes it start again. So every reader got one that called `fstat` three times without reading.

**Fix.** Only a thread that has opened the name again, and was given another version, gets the error. `tail` does that after five idle rounds, to compare the numbers.

**An earlier attempt** went by the thread's lookups, and so still failed a reader that merely called `stat` on the name.

**Cost.** `tail -F` follows a rewrite some seconds later than in f470ff93. A follower that only compares `fstat` with `stat` stays on its version, as any reader does. The mount remembers its last 65,536 opens.

**Tests.** `3106-fstat-of-a-rewritten-file-gives-estale.py`, `3106-fstat-beside-a-stat-of-the-name-gives-estale.py`, and `328-long-lived-reader-is-stale-for-ever.py` for `tail -F`.
