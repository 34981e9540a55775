# 1220: in an outage, SQLite's queries fail if a commit had saved the database and not yet removed its journal (open)

**Shows.** It is what is left of [1121](1121-sqlite-query-beside-a-transaction-in-a-cut.md), and gives the same errors (P5a). By reasoning it also shows beside a writer that has kept its lock
since an earlier commit, as with `locking_mode = exclusive`, and after one that was killed in a transaction, if nobody has rolled that back. Nothing is changed.

**Cause.** The region's newest version has a transaction that may yet be rolled back. SQLite reads the one before it only by rolling back, which is a write.

**Failed attempts.** Reporting the writer was built, and showed the rows of that transaction: see the table of 1121.

**Not built.** To refuse the shared lock would only change the error to "database is locked". It would also refuse the queries that work today, when the journal has gone and the lock has not.

**Test.** `sqlite-query-fails-beside-a-saved-commit-in-a-cut.py`, which is expected to fail.
