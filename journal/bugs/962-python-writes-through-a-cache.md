# 962: Python: through a cache, a compressed file was not saved, and half a text file was

**Showed.** With `simplecache` or `filecache`: (1) `close` of a compressed file returned, and saved nothing. In a transaction an empty file replaced the old one. (2) A text file that was only collected was saved.

**Cause.** These caches write to a local copy, whose `close` uploads it. [209](209-python-close-saves-nothing.md) had mended only our own files: a codec does not close the copy, and a text wrapper that is collected does.

**Fix.** Above our file system the copy is a `CachedWriter`. Codecs close it, and a wrapper that is collected does not. It then warns.

**Test.** `test_a_file_in_a_cache_is_saved_by_its_close_and_not_by_a_dying_wrapper`.

**Failed attempt.** To ignore the close of every `__del__`, as our own files do, lost each archive that fsspec's zip file system wrote through a cache.

**Cost.** None.

**A regression.** A compressed file in a cache no longer told its position. So `tarfile` failed on it, and text in UTF-16 lost its byte order mark: `test_a_compressed_file_in_a_cache_knows_its_position`.

For transactions see [964](964-python-transactions-of-caches.md).
