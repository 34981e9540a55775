# 5505: a recursive copy of two lists made empty directories

**Found by** the review of b8b6e82a.

**Showed.** `fs.copy([a, b], [x, y], recursive=True)` copied nothing and raised nothing. So did `get` and `put`.

**Cause.** fsspec expands nothing if both sides are lists.

**Fix.** Each directory among the sources is copied onto its target by a call of its own. Lists of different lengths raise `ValueError`.

**Cost.** One lookup for each source of such a call.

**Test.** `python/5505-*.py`.
