# `fstat` of a rewritten file gave `ESTALE`

**Found by** the review of f470ff93, from the pages of 328 and 799.

**Cause.** `tail -F` takes a name that keeps its inode number for the same file, and only an error makes it open the name again. So every reader got one that called `fstat` three times without reading.

**Fix.** Only a thread that has looked the name up again, and was led to another version, gets it. That is the one which the number can mislead.

**The option that lost.** A new inode number for each rewrite would need no error, but SQLite refuses a database whose number has changed.

**Cost, and what is left.** `tail -F` looks the name up after five idle rounds, so it follows a rewrite some seconds later than before. The mount remembers its last 65,536 lookups of files.
A thread that keeps the old version idle, polls it with `fstat` and also looks at the name cannot be told from `tail`, and gets the error (`fstat-beside-a-stat-of-the-name-gives-estale.py`). I did nothing about the other parts of this number: `ESTALE` from an `open` under racing rewrites, and an untraced rename that blames its target.

**Tests.** `fstat-of-a-rewritten-file-gives-estale.py`, and `long-lived-reader-is-stale-for-ever.py` for `tail -F`.
