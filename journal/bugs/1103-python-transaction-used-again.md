# 1103: Python: a transaction that was used again dropped its files, or did not hold them

**Showed.** In the review of [1047](1047-python-start-transaction-and-with.md). (1) A second `with` of a cache's transaction saved nothing, in silence. So did a `with` of what a cache's `start_transaction` had returned, once a file had been written.
(2) A block within a cache's `start_transaction` ended the whole transaction, if no file came before it. (3) A second `with` of what our `start_transaction` had returned held nothing back, so it saved its files although it raised.

**Cause.** (1) A cache forgot its transaction at the end, and gave the later files to a new one that nobody ended. (1, 2) Its `start_transaction` began no block, and 1047 guessed at one. (3) `Started` never began a block.

**Fix.** A cache keeps one transaction for good, and its `start_transaction` is ours. Only the first `with` of a `Started` takes over the block that has begun.

**Test.** `test_a_transaction_takes_its_files_however_it_was_begun`.

**Cost.** None.
