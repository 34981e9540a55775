# 964: Python: the transaction of a cache saved half a file, or an empty one

**Showed.** In `with cache.transaction:` above our file system. (1) With `simplecache`, a file whose own block raised was uploaded, if the error was caught inside the transaction.
(2) With either cache, a file that was never closed replaced the old one with what had been flushed, often nothing. (3) `filecache` uploaded each file at its close, although the transaction failed later.

**Cause.** Such a transaction uploads every local copy that was opened in it, and `filecache` does not tell the copy to wait.

**Fix.** A copy whose block raises leaves the transaction. One that is still open at the end fails the transaction, as our own files do, and its close then fails too. `filecache` waits like `simplecache`.
Copies that are dropped leave the cache. Above other file systems nothing changes.

**Test.** `test_the_transaction_of_a_cache_saves_only_what_is_meant`, `test_an_archive_is_saved_by_the_transaction_of_a_cache`.

**Cost.** All threads share a cache's transaction, as fsspec has it, and that now holds back the files of `filecache` too.
