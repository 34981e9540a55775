# 1026: Python: around the transaction of a cache, a close succeeded and saved nothing

**Showed.** (1) Once an upload had failed a transaction of `simplecache`, as in an outage, no later file of that cache was saved, and it served the copies that it had dropped.
(2) A file of mode `r+` was never saved by `simplecache`, and was saved by `filecache` although the transaction failed. (3) A forked child's files were never saved.
(4) `sys.exit(0)` dropped the files in silence. (5) A block within another raised `AttributeError`, and a discarded file `ValueError`.

**Cause.** [964](964-python-transactions-of-caches.md) wrapped the end of fsspec's transactions, and left the rest of them as it was. For `filecache` it brought (3) and (4).

**Fix.** A cache above our file system has a transaction of ours, `CacheTransaction`. It always ends, and its blocks nest and exit as those of our own do. A child's files are saved at their close. A copy whose upload fails leaves the cache.

**Test.** In `test_writing.py`, the four from `test_a_cache_saves_again_after_an_upload_has_failed_its_transaction` on.

**Cost.** None.

**Limits.** Threads that share a cache still share its transaction. For a path that is written twice, see [1100](1100-python-cache-writes-into-its-one-copy.md).
