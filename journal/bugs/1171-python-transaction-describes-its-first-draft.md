# 1171: Python: a transaction of `simplecache` described its first draft of a path

**Showed.** In the review of [1100](1100-python-cache-writes-into-its-one-copy.md). Within the transaction, `info` gave the first size of a file that had been written twice.
After a block that wrote a path had raised, `exists` said no, even of a saved file or one that had been written again.

**Cause.** fsspec's `info` takes the transaction's first file for the path. Until 1100 they all shared one local file.

**Fix.** It takes the last that is to be saved, or else asks the file system below.

**Test.** `test_a_transaction_of_simplecache_describes_what_it_would_save`.

**Cost.** None.
