# 1221: a query that began in a cut and went on after it showed rows that were never committed

**Showed.** A writer had saved the database and not removed its journal when the cut began. A reader took its shared lock in the cut, and was held up until that had healed. It then showed all 100 rows
of the transaction (P6), both beside a stopped writer and after a killed one's work had been rolled back.

**Cause.** SQLite looks for the journal after it has its lock, and trusts the lock to keep things still. One that is granted without the primary does not: the journal had gone, or `F_GETLK` now found the writer, while the descriptor kept the uncommitted version.

**Fix.** Before it grants SQLite's shared lock without the primary, the mount looks for `NAME-journal` itself, and refuses if that has a header or the version changes meanwhile. It need not look beside a writer that has saved nothing ([1121](1121-sqlite-query-beside-a-transaction-in-a-cut.md)).

**Test.** `1221-sqlite-shows-uncommitted-rows-as-a-cut-heals.py`, and `1221-sqlite-query-fails-beside-a-saved-commit-in-a-cut.py`.

**Cost.** In an outage each such lock makes up to five more calls in its region, and reads a byte of the journal. The queries that it refuses gave other errors before ([1220](1220-sqlite-query-beside-a-saved-commit-in-a-cut.md)).
