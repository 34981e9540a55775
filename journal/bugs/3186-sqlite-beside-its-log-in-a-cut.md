# 3186: a database in WAL mode could not be read in a cut, though its log was there

**Found by.** The review of f470ff93, as a part of 1934.

**Showed.** A query with `mode=ro` in a cut-off region got "disk I/O error", with no writer anywhere (P5a).

**Cause.** SQLite opens the index, `NAME-shm`, to write even for such a query. The mount makes its first lock a claim, which needs the primary.

**Fix.** In an outage the mount refuses that open with `EROFS`, if the process has the database open only to read. SQLite then opens the index to read, and builds one in its own memory, as on a read-only disk. Its question whether anybody uses the index is answered from the region.
After the cut that connection sees later commits, by the fix of [3187](3187-a-wal-reader-kept-old-rows.md).

**Options that lost.** Neither was built. An index that goes on unclaimed needs writes that are never saved, and exclusive locks that the primary does not hold. To refuse every connection that open would leave one that may write unable to, long after the cut.

**Cost.** A writer that closes the database before the primary has heard of the reader removes the log. That connection's queries then fail, with "locking protocol", until it connects again. So do writes by a later connection of the same process, while the first is open, since SQLite has one index for each process.

**Test.** `3186-sqlite-beside-its-log-cannot-be-read-in-a-cut.py`.
