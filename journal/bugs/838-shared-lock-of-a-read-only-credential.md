# 838: a shared lock under a `read-only` credential excludes nobody on another mount

**Open.** It is what the fixes of 338 and 932 leave, outside a cut.

**Showed.** `read-only-credential-locks-beside-a-writer.py`, which is expected to fail.

**Cause.** A lease is a write, which that credential may not send. The lock is granted unasked, on the newest version of its file.

**What cannot be fixed.** To keep a writer out, the lock would have to be logged, and a `read-only` credential changes nothing (X2). To refuse it would stop HDF5, SQLite and DuckDB from reading.

**Not tried.** The other half: a new call that reads the exclusive lease would have such a lock wait for a writer that came first.
