# 3037: a failed transaction saved a data set below a prefix

**Found by.** A tester of the clients and connectors.

**Showed.** The files of `write_dataset` through `DirFileSystem` or `SubTreeFileSystem` were saved, though the transaction raised.

**Cause.** The fix of 2545 looked for our own file system among the call's arguments, and found a wrapper.

**Fix.** It looks through those two wrappers, and joins their prefixes.

**Cost.** Other wrappers are still unknown to it.

**Test.** `3037-failed-transaction-saves-a-data-set-below-a-prefix.py`.
