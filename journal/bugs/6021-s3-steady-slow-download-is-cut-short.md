# 6021: a steady, slow S3 download is cut short

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** 5 or 6 of 8 downloads at 25 kB/s ended with `IncompleteRead` within 85 s, though their callers never paused (G3). The gateway logs nothing.

**Cause, by reading.** `send` (`s3/src/transfer.rs`) gives the caller a minute for a whole stretch of 4 MiB, and not for any byte.

**Fix left to try.** Send with no timeout, since `TCP_USER_TIMEOUT` already ends a caller that takes nothing. Or hand on slices of 64 KiB.

**Test.** `6021-s3-steady-slow-download-is-cut-short.py` is expected to fail.
