# 3340: a mapper of `blockcache` omitted keys whose contents were out of reach

**Found by** a tester of the clients and connectors. It was a gap in the fix of 3038.

**Showed.** With the storage nodes down, `getitems(keys, on_error="omit")` through `blockcache` returned without the key. With the metadata nodes down, so did `cat(paths, on_error="omit")` through any cache.

**Cause.** Only the errors of `info` and `ls` were raised again past fsspec's calls that swallow them, and `cat` was not among those calls.

**Fix.** Those of opening and reading are too, and `cat` is.

**Cost.** None.

**Test.** `3340-mapper-of-blockcache-omits-keys-whose-storage-is-down.py`.
