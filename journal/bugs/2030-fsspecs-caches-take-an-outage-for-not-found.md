# 2030: fsspec's caches take an outage for "not found"

**Found by** the review of f470ff93.

**How it showed.** With the metadata nodes down, `exists`, `isfile` and `isdir` of the three caches gave False.

**Cause.** A cache does not pass these calls on. It runs those of fsspec's base class, which call our `info` or `ls` and take any error for no.

**Fix.** If either fails for one of those three, and the error is no definite "not found", it sets a profile hook for its own thread. The hook raises the error again as that call returns, and removes itself. It is a trick, but nothing of fsspec is changed, and nothing happens while there is no error.

**Options that lost.** The first attempt looked only at the direct caller of `info`, and failed the script: two of the caches go by `ls`. No class of exception gets past the bare `except` of `exists`. Waiting out the outage would break `timeout`. Patching fsspec, or registering our classes under its names, changes it for every file system in the process, which [we gave up](1307-python-patched-fsspec.md). Subclasses under other names would help no program that uses fsspec's.

**Cost.** A profiler of that thread stops at such an error.

**Test.** `2030-fsspec-caches-take-an-outage-for-not-found.py`.
