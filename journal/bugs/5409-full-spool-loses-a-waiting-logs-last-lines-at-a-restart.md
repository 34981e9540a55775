# 5409: a full spool lost a waiting log's last lines at a restart

**Found by** the review of b8b6e82a.

**How it showed.** Logs had 901,000 of 1,188,000 bytes whose writes had succeeded, and nothing was logged.

**Cause.** A note is replaced as a whole, which a full spool refuses. The older note stayed, and the next mount cut the bytes to its range.

**Fix.** Each note has room for a [postscript](../write-intents.md), which is written over in place after each write. A log that waits and can get no note refuses the write with `ENOSPC`. A mount that has to leave a stream with a note that lacks some changes says so, counts it, and leaves an intent.

**Cost.** Two more small writes to the spool for each line.

**Test.** `5409-full-spool-loses-a-waiting-logs-last-lines-at-a-restart.py`.
