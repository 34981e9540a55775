# SQLite could not be read in a cut (mended in part)

**Found by** the review of f470ff93.

**Cause.** SQLite must roll back a dead writer's journal before it reads, and a region that is cut off cannot write. Most such journals undo nothing, since a killed writer's changes to the database are never saved.

**Fix.** The mount compares the journal's pages and length with the database. If all are the same it grants the shared lock, and answers `F_GETLK` as if the writer lived, so that SQLite leaves the journal alone.

**The option that lost.** Trusting a database that is older than its journal needs no reading. But a crashed database that is copied with its journal looks like that too, and its uncommitted rows would show.

**Cost.** Each transaction in such a cut reads the journal twice.

**Still open, and not tried.** A journal that does undo something would need a rolled-back view that is never saved (`sqlite-query-is-refused-after-a-crash-in-a-cut.py`).
In WAL mode a reader must create or write `-wal` and `-shm`, which a read-only local disk refuses too (`sqlite-in-wal-mode-cannot-be-read-in-a-cut.py`).

**Tests.** `sqlite-cannot-be-read-beside-a-journal-in-a-cut.py` and `a_page_of_any_segment_and_the_length_count`.
