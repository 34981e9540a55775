# 1102: Python: `open_files` through a cache ignored the encoding and the compression

**Showed.** In the review of [1046](1046-python-open-files-through-a-cache.md). `with fsspec.open_files("simplecache::tidewater://…", "w", compression="gzip", encoding="latin1")` saved plain text in the locale's encoding, and a reader got compressed bytes.
After a block of mode `r+` had raised, the cache served the changes to all its files but the first.

**Cause.** The fix of 1046 still called fsspec's `open_many`, which goes around `open`.

**Fix.** Only plain binary reads do. Any other file is opened as it would be alone, with a draft of its own ([1100](1100-python-cache-writes-into-its-one-copy.md)).

**Test.** `test_files_that_a_cache_opens_together_are_encoded_and_compressed`, `test_a_cache_serves_none_of_the_files_of_a_block_that_raised`.

**Cost.** None.
