# 834: a log that waited for the end of an outage died with a killed mount

**Showed.** By trying the fix of 322 with `SIGKILL`. It held in a cut and with a stopped voter, and lost the log when the voter was dead.

**Cause.** The note is dropped before each new request, so that nothing is saved twice. Where a refusal takes the whole timeout, the log was nearly always without one.

**Fix.** A log that has a note first stores its bytes and has the primary answer a write that changes nothing. Only then is the note dropped.

**Test.** `834-pending-log-dies-with-a-killed-mount.py`, with four kinds of outage.

**Cost.** One more request for each try. A mount that is killed during the one request that follows, or during a log's first try, still did not save the bytes, until the fix of [980](980-mount-killed-while-it-saves-a-log.md).
