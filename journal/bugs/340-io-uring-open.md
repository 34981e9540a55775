# 340: an `io_uring` could not open a saved file to write

**Showed.** `340-io-uring-cannot-open-a-file-to-write.py`: `ESTALE`.

**Cause.** `/proc` shows a ring's worker in whichever system call its creator was in, so its second walk was not taken for an open.

**Fix.** Such a worker shows no instruction pointer. Its call now counts as unknown, whichever it seems to be.

**Test.** The script.

**Cost.** None.
