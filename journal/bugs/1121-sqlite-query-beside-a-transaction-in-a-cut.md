# 1121: in an outage, SQLite's queries failed beside a writer that had synced its journal

**Showed.** In the audit's fault `query-in-an-outage`. A writer on another mount had synced its journal, in a commit or a large transaction, when the primary went out of reach.
Each query in the region then gave "attempt to write a readonly database" with `mode=ro`, and otherwise "disk I/O error" (P5a).

**Cause.** It is the cost that [796](796-sqlite-journal-in-a-cut.md) foresaw. `F_GETLK` found only its own mount's locks, so SQLite took the journal for a dead writer's and tried to roll it back.

**Fix.** A region has the leases too. A new call, `LastKnownLock`, reads the exclusive lease there. `F_GETLK` reports it if it lies within the bytes that SQLite locks, and if the caller's descriptor shows, unchanged,
the version that the file had when that lease was granted. SQLite rolls back any old journal before it takes the byte that is asked about, so that version is a committed one, whatever becomes of the writer.
A question about any other bytes is answered as before.

**Failed attempts.** Each was built, and showed real SQLite rows that had not been committed. The transaction changes 100 rows.

| `F_GETLK` reports a writer | A query saw |
|---|---|
| always | all 100, beside a writer that was stopped or killed before it removed its journal, with an attached database too; and 84 of them, after a writer had exited with its cache spilled |
| if the journal was saved after the database | those 84, since an exit saves the database first; and all 100 in a copy of a crashed database and its journal |
| if the region knows of a lease | all 100, beside the stopped writer |
| if that lease is also newer than the version | all 100, while another program had locked the whole of a crashed database |

**Test.** `1121-sqlite-query-fails-beside-a-transaction-in-a-cut.py`. `1121-sqlite-shows-uncommitted-rows-in-a-cut.py` has the cases of the table, and a writer whose own commit fails in the cut.

**Cost.** One more call in wire format 7; nothing stored changes. In an outage each such `F_GETLK` makes two reads in its region, and may report a writer that has finished since.

**Limits.** A writer that has saved the database under its lock is not reported: [1220](1220-sqlite-query-beside-a-saved-commit-in-a-cut.md).
