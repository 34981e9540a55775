# 5416: a create after a `stat` was not checked under `--cache`

**Found by** the review of b8b6e82a.

**How it showed.** 20 of 20 files went into a directory that another machine had moved away.

**Cause.** A `stat` that ends in the kernel leaves its lookups behind, and the create took those for its own, fresh ones.

**Fix.** A name counts as cached whenever the kernel may keep it.

**Cost.** A create that has just looked its directories up has them checked too.

**Test.** `5416-create-after-a-stat-is-not-checked-under-cache.py`.
