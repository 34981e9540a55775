# 1220: in an outage, SQLite's queries are refused if a commit had saved the database and not yet removed its journal

This is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

**Shows.** It is what is left of [1121](1121-sqlite-query-beside-a-transaction-in-a-cut.md) (P5a). Since [1221](1221-sqlite-uncommitted-rows-as-a-cut-heals.md) the error is "database is locked". That is right beside a living writer, but it lasts
as long as the outage, and also comes after a writer that was killed, if nobody has rolled that back. It comes too beside a transaction whose writer has kept its lock since an earlier commit,
as with `locking_mode = exclusive`, or whose database has had a `chmod` since it began. Nothing is changed.

**Cause.** The region's newest version has a transaction that may yet be rolled back. SQLite reads the one before it only by rolling back, which is a write.

**Failed attempts.** Reporting the writer was built, and showed the rows of that transaction: see the table of 1121.

**Test.** `1934-sqlite-query-is-refused-after-a-crash-in-a-cut.py`, which requires what does happen.
