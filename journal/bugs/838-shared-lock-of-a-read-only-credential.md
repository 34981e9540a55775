# 838: a shared lock under a `read-only` credential keeps out no writer on another mount

**Open.** It is what the fixes of 338, 932 and [853](853-read-only-lock-beside-a-writer.md) leave, outside a cut.

**Showed.** `writer-locks-beside-a-read-only-credential.py`, which is expected to fail.

**Cause.** A lease is a write, which that credential may not send. So the primary does not know of the lock. Its holder reads one saved version of that file.

**Why it cannot be fixed.** To keep a writer out, the lock would have to be logged, and a `read-only` credential changes nothing (X2). To refuse it would stop HDF5, SQLite and DuckDB from reading.
