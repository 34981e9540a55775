# 1047: Python: `start_transaction` together with a `with` block dropped files in silence

**Showed.** (1) `with fs.start_transaction():` saved nothing, and neither did that thread's later closes.
(2) After a cache's `start_transaction`, a `with cache.transaction:` block forgot the files that had been written before it.

**Cause.** (1) The call and the `with` each began a block, and only one was ended. (2) fsspec's call begins no block, so the inner one took itself for the first.

**Fix.** (1) The call returns `Started`, whose `with` begins no block. (2) A block that finds files waiting is an inner one.

**Test.** `test_a_block_ends_the_transaction_that_it_has_started`, `test_a_block_keeps_the_files_of_a_transaction_that_a_cache_has_started`.

**Cost.** None.
