# A killed rewriter of an open log left half a file

**Found by** a tester of the clients.

**How it showed.** A process had a file open to append, and wrote it anew through `O_TRUNC`. An `ftruncate`, or a stranger's `>>`, saved the half that was written.

**Cause.** A draft that had once been opened to append counted as a log for good.

**Fix.** While a truncation is unsaved and no stream has written since, strangers do not join the draft, and `ftruncate` does not save it. Clearing the flags instead would have had the appender's own later lines meet conflicts. It costs nothing.

**Test.** `2552-killed-rewriter-of-an-open-log-leaves-half-a-file.py`.
