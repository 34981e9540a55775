# 1934: SQLite cannot be read in a cut if that takes a write

**Found by.** The review of f470ff93. Two parts are mended: a journal that undoes nothing ([3181](3181-sqlite-beside-a-harmless-journal-in-a-cut.md)), and a WAL database beside its log ([3186](3186-sqlite-beside-its-log-in-a-cut.md)). What is left gives an error, and never a wrong row.

## A journal that undoes something

**Showed.** A writer had saved the database, and was killed before it removed its journal. In a cut each query gets "database is locked" (P5a).

**Cause.** SQLite must roll that journal back before it reads, and a region that is cut off cannot write.

**Given up.** The attempt is the commit "Try to show SQLite the version before a journal's transaction in a cut". The mount checked that the database's previous version is what the rollback would give, moved the reader's descriptors to it, and granted the lock. The script then held, and so did those of 1121 and 1221.

But a process's second connection reads under the first one's lock, and takes none. One that was opened meanwhile had the newest version. Once the cut had healed and the journal was gone, it showed all 100 uncommitted rows, which is worse.
An open could be given the older version too, or be refused. But the mount only guesses that an open is SQLite's, and after a wrong guess a backup would copy the wrong version. That was not built.

## WAL mode without the log, or with a connection that may write

**Showed.** A database that was closed in order gives "unable to open database file". Beside its log, a connection without `mode=ro` fails too, and works again after the cut.

**Cause.** SQLite must create `-wal` and `-shm` before it reads, or else write the index.

**Given up.** P5 demands that the create be refused, and a read-only local disk refuses it too. The mount would have to confirm files that it never saves. A connection that may write could be led to do without the index, as in 3186, but could then never write. `immutable=1` reads a database that has no log.

## Tests

`1934-sqlite-query-is-refused-after-a-crash-in-a-cut.py` and `1934-sqlite-in-wal-mode-cannot-be-read-in-a-cut.py` are expected to fail. `1221-sqlite-second-connection-shows-uncommitted-rows-after-a-cut.py` fails only with the attempt.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
