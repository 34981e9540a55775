# 210: a transaction swallowed the files of other threads and of workers

**Showed.** `close` returned and nothing was saved: beside another thread's transaction that failed, and in a worker that was forked within one.

**Cause.** fsspec keeps one flag for each file system, which is cached and shared.

**Fix.** `_transaction.py`: a transaction is found by a context variable, and takes files only in its own process and while it lasts. One within another drops only its own files. A file that is still open when its transaction fails raises from `close`.

**Test.** `210-python-saves-nothing-after-a-failed-transaction.py`, `test_a_transaction_takes_only_its_own_files`.

**Cost.** Files that a library writes from threads of its own are saved at their close, not at the transaction's end.
