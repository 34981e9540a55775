# 2545: a failed transaction saves pyarrow's data set

**Found by** a tester of the clients.

**How it showed.** The files of `write_dataset` were saved, though the transaction around the call raised.

**Cause.** A transaction takes the files of its own thread or task, and pyarrow opens these in threads of its own.

**Fix.** When such a thread opens a file while any transaction is under way, the package looks for the thread that waits in `write_dataset` for that file system and directory. The file goes into that thread's transaction, if it has one. At first we had thought that nothing tells for whom such a thread works.

**Options that lost.** If it joined the only transaction, a failure there would discard the files of another thread whose call had succeeded. If it were refused, transactions that succeed today would fail. Neither was built.

**Cost.** It goes by the names of pyarrow's function and two of its parameters. Two threads that write one directory at once through one file system object, in different transactions or only one in any, get `EBUSY`.

**Test.** `2545-failed-transaction-saves-pyarrows-data-set.py`, and `test_a_data_set_belongs_to_the_transaction_of_its_caller_and_to_no_other`.
