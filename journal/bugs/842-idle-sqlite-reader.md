# 842: an idle read-only SQLite connection failed another's queries

**Showed.** Two processes on one mount had connections with `mode=ro`, and one had made no query. After a commit the other got "disk I/O error".

**Cause.** They shared the old version's kernel inode. A grant moves that only if each other reader is between two `fcntl` locks. One that has never locked cannot be told from `cp`, which must keep its version.

**Fix.** An open to read sees the file's first bytes. If they are SQLite's header, or the file is empty and the open has SQLite's flags, and another process has the inode open, the open takes a detour to an inode of its own.

**Test.** The script, `processes_that_open_a_database_at_once_each_see_its_commits_and_a_copy_keeps_its_version` and `a_database_that_was_empty_at_the_open_is_read_beside_an_idle_connection`.

**Cost.** Such an open walks its path twice, and each process fetches and caches the database for itself. `/proc` calls the earlier opener's file deleted, as it does after any commit. A database whose mode
lets nobody write is shared as before.

**Limits.** The inode is still shared if the file is opened by a path that cannot lead to another inode, such as `/proc/PID/fd` or a bind mount of the file, and for other kinds of database. That breaks no promise:
the `fcntl` call gives `ESTALE`, as for any reader that cannot follow, and no old byte is read.
