# 2545: a failed transaction saves pyarrow's data set

**Found by** a tester of the clients.

**How it showed.** The files of `write_dataset` were saved, though the transaction around the call raised.

**Cause.** A transaction takes the files of its own thread or task, and pyarrow opens these in threads of its own.

**Fix.** None: this stays open. Write a new directory, and rename it.

**Options that lost.** Nothing tells for which caller such a thread works. If it joined the only transaction, a failure there would discard the files of another thread whose call had succeeded. If it were refused, transactions that succeed today would fail. Neither was built.

**Cost.** None.

**Test.** `failed-transaction-saves-pyarrows-data-set.py`, which is expected to fail.
