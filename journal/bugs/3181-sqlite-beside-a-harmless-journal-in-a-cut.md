# 3181: SQLite could not be read beside a harmless journal in a cut

**Found by** the review of f470ff93. It was a part of [1934](1934-sqlite-beside-a-journal-in-a-cut.md).

**Cause.** SQLite must roll back a dead writer's journal before it reads, and a region that is cut off cannot write. Most such journals undo nothing, since a killed writer's changes to the database are never saved.

**Fix.** The mount compares the journal's pages and length with the database. If all are the same it grants the shared lock, and answers `F_GETLK` as if the writer lived, so that SQLite leaves the journal alone.

**The option that lost.** Trusting a database that is older than its journal needs no reading. But a crashed database that is copied with its journal looks like that too, and its uncommitted rows would show.

**Cost.** Each transaction in such a cut reads the journal twice.

**Tests.** `3181-sqlite-cannot-be-read-beside-a-journal-in-a-cut.py` and `a_page_of_any_segment_and_the_length_count`.
