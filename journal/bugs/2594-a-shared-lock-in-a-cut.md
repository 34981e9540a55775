# 2594: a shared lock in a cut met a later exclusive one

It is the part of [1916](1916-shared-lock-beside-a-known-holder.md) that was split off.

**Cause.** A region that is cut off sees the same whether or not the primary has granted an exclusive lock since. It granted readers their shared locks all the same, so that reads would go on.

**The wrong guess.** We took the choice to be between that grant and stopping HDF5's and SQLite's readers, or having the primary refuse all exclusive locks while any region is away. But programs know file systems without locks.
HDF5 reads on after `ENOSYS` from `flock`, and DuckDB after `EOPNOTSUPP` from `fcntl`. FUSE passes both on, and does not remember them.

**Fix.** A non-blocking call through a read-only descriptor gets those errors, and a blocking one waits. A descriptor that can write still gets `EAGAIN`, so that no writer goes on without its lock. So does a reader if the region knows of an exclusive holder. `F_GETLK` no longer says that nobody has a lock.

SQLite keeps its grant, on its own bytes of the database and of the WAL index. That lock guards one file, whose reader has a whole saved version and cannot write on the strength of it, which is snapshot isolation. Any other lock may stand for other files.

**Cost.** `flock -s FILE command` waits for the end of the cut.

**Tests.** `2594-shared-lock-in-a-cut-meets-a-later-exclusive-one.py` and `hdf5_and_duckdb_read_on_in_a_cut_without_their_locks`. The audit no longer sets such a grant apart.
