# 3303: `get -r` named no instant while it made its local directories

**Found by** a tester of the core. Release 0.2.0 has it too.

**Showed.** On a local disk that was slow at `mkdir`, a `get -r` whose tree was removed meanwhile failed after the retention period.

**Cause.** It made all the directories in one blocking loop on a thread of the runtime, so the timer that reports its instant never fired.

**Fix.** Each directory is made on a thread that may block.

**Cost.** None.

**Test.** `3303-get-r-names-no-instant-while-it-makes-directories.py`.
