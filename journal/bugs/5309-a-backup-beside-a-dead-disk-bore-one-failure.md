# 5309: a backup that was made beside a dead disk bore only one failure

**Found by** the review of b8b6e82a.

**Showed.** `create` exited with 0. The files were purged before their repair, and two further failures lost some of them.

**Cause.** A span counted as kept while it could be read at all, and kept blocks are not repaired.

**Fix.** A keeper counts for a record only if its volumes could bear two more failures. `create` waits while a repair makes progress, and otherwise names the files and exits with 1. `backup get` still reads them. The report's other way, counting failures from when a span was last whole, would have weakened B4.

**Cost.** With one keeping region, a backup exits with 1 while one of its nodes is down and not yet repaired.

**Test.** `tests/regressions/backup/5309-*.py`.
