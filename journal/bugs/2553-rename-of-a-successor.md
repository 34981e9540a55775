# The rename of its successor made a reader miss appends

**Found by** a tester of the clients.

**How it showed.** Another mount moved a file just after a reader's open, and the reader's mount renamed the file that had the name by then. The reader never saw the appends to its own.

**Cause.** A rename gave its new name to every open inode that had been found under the old one.

**Fix.** It does so only for the file that it moved. An older version of that file first notes where its trail begins. No other design was tried, and this one costs nothing.

**Test.** `2553-rename-of-its-successor-makes-a-reader-miss-appends.py`.
