# 2030: fsspec's caches take an outage for "not found"

**Found by** the review of f470ff93.

**How it showed.** With the metadata nodes down, `exists`, `isfile` and `isdir` of the three caches gave False.

**Cause.** A cache does not pass these calls on. It runs those of fsspec's base class, which call our `info` and take any error for no.

**Fix.** None: this stays open. `cached.fs.exists` raises as it should.

**Options that lost.** Patching fsspec, or registering our classes under its names, changes it for every file system in the process, which [we gave up](1307-python-patched-fsspec.md). Subclasses under other names would help no program that uses fsspec's.

**Cost.** None.

**Test.** `fsspec-caches-take-an-outage-for-not-found.py`, which is expected to fail.
