# 2628: Python's `put` of a name with brackets uploads another file

**Found by** a tester of the fixes.

**How it showed.** `put("run[1]", ...)` saved the tree `run1`.

**Cause.** fsspec expands the local path by its own file system, which [our rule](2012-a-name-with-brackets-removes-another-file.md) did not reach.

**Fix.** For a local path that exists, `put` spells out the pairs of paths.

**Options that lost.** Escaping the path would leave it a pattern, for which fsspec picks other targets.

**Cost.** None. In a true pattern, such as `/d[1]/*`, brackets are still a wildcard.

**Test.** `2628-python-put-of-a-name-with-brackets-uploads-another-file.py`.
