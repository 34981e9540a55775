# A shared lock in a cut meets a later exclusive one

It is the part of [1916](1916-shared-lock-beside-a-known-holder.md) that was split off. **Not fixed, and no fix keeps the other promises.**

A region that is cut off sees the same whether or not the primary has granted an exclusive lock since. So either it refuses all shared locks, which stops SQLite's and HDF5's readers, or the primary refuses all exclusive ones while any region is away, which lets one region stop the others' writers.

The reader still gets one whole saved version, and its next exclusive `fcntl` lock fails if the file has changed.

**Test.** `2594-shared-lock-in-a-cut-meets-a-later-exclusive-one.py`, which is expected to fail.
