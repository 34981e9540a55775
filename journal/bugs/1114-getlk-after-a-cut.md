# 1114: SQLite gave "disk I/O error" if an outage began just after its shared lock

**Showed.** Once, with `mode=ro`, while the whole primary was paused. That run was not repeated. The script makes SQLite's calls with a cut between them, and `F_GETLK` fails, which SQLite reports in those words.

**Cause.** The fix of [796](796-sqlite-journal-in-a-cut.md) answered `F_GETLK` without the primary only for a lock that had been granted without it.

**Fix.** It does so for the holder of any reader's shared lock.

**Test.** `1114-sqlite-query-fails-if-a-cut-follows-its-lock.py`, and `1114-sqlite-itself-fails-if-a-cut-follows-its-lock.py`, which holds real SQLite up at that point.

**Cost.** That of 796, for these holders too. Any other caller still gets an error.
