# 983: a log that was written through an `io_uring` was lost in an outage

**Showed.** By reading the fix of 333 beside that of 322. Every call returned success.

**Cause.** A direct descriptor is closed without a flush, and only a flush that failed marked lines as owed.

**Fix.** So does the release of an open file whose appends no flush has followed.

**Test.** `983-io-uring-log-is-lost-in-an-outage.py`.

**Cost.** None.
