# 2800: a restore purged its own source

**Found by.** The review of f470ff93, as a part of [1804](1804-a-purge-reached-a-removed-directory-that-had-left.md).

**Showed.** A short log had grown and been removed. In a full quota, `restore --at` saved a copy of its start, and that write purged the log, with all that had been appended. The same with 40 kB did not show it, probably since a file with blocks counts as open while it is copied. But the copy of one such file of a directory purged another that had yet to come back.

**Cause.** The ledger could spare a write's source, but nothing ever named one.

**Fix.** Each copy names all the versions that its restore reads from, so one file of a directory cannot take the room of another that is yet to come back. With over 1,024 it names none and purges nothing. So it does while the primary has a node of 0.2.0, which cannot spare any.

**Options that lost.** Neither was built. If a restore never purged, or spared all that ended after its instant, removing other files would not make room for it.

**Cost.** A copy needs room beside its source, that of `restore --unfinished` too. A client of 0.2.0 names no source.

**Test.** `2800-restore-at-purges-its-own-source.py`, `2800-restore-at-of-a-directory-purges-one-of-its-files.py`. The first two of `keeper/restores_in_quotas.rs`.
