# 6025: `--cache-all` listed a directory that a stranger may not search

**Found by** a tester of the mount.

**How it showed.** A stranger got the names in a directory of mode 744 once root had listed it.

**Cause.** Linux checks only the right to read, and a listing that the mount keeps asks the cluster nothing.

**Fix.** On such a mount `opendir` also checks the right to search.

**Cost.** None.

**Test.** `6025-cache-all-lists-a-directory-that-a-stranger-may-not-search.py`.
