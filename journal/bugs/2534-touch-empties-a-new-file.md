# 2534: Python's `touch` empties a new file

**Found by** a tester of the clients.

**How it showed.** `touch(truncate=False)` and a mapper's `setdefault` replaced a file that another writer had just saved.

**Cause.** Both looked whether the name was free, and then saved with mode `w`.

**Fix.** They save with mode `x`, so the shard decides.

**Options that lost.** Catching up first, which they did, only shortens the gap.

**Cost.** None.

**Test.** `2534-python-touch-without-truncate-empties-a-new-file.py`.
