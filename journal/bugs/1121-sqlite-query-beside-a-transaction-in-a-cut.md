# 1121: in an outage, SQLite's queries fail beside a writer that has synced its journal (open)

**Shows.** In the audit's fault `query-in-an-outage`. A writer on another mount has synced its journal, in a commit or a large transaction, when the primary goes out of reach.
Each query in the region then gives "attempt to write a readonly database" with `mode=ro`, and otherwise "disk I/O error" (P5a). Nothing is changed, and the writer commits afterwards.

**Cause.** It is the cost that [796](796-sqlite-journal-in-a-cut.md) foresaw. The reader's lock is granted unasked and `F_GETLK` finds only its own mount's locks, so SQLite takes the journal for a dead writer's and tries to roll it back.

**Left to try.** Nothing has been built. If `F_GETLK` reported a writer, SQLite would read the last saved version. But if the writer had died between saving the database and removing the journal, that version is later rolled back.

**Test.** `sqlite-query-fails-beside-a-transaction-in-a-cut.py`, which is expected to fail.
