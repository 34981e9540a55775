# 322: a log that waited for the end of a cut died with its mount

**Showed.** A mount was restarted during a cut, and the lines that it had accepted never arrived.

**Cause.** They were only in a draft.

**Fix.** After each failed save a log's spool gets a name and a note, with the request that is in doubt. The next mount of that cluster, user and spool takes it
up. The note was removed before each new request, so that nothing was saved twice. Since [980](980-mount-killed-while-it-saves-a-log.md) it holds that request.

**Test.** `322-pending-log-dies-with-its-mount.py`, and `a_log_that_waits_for_the_end_of_a_cut_outlives_its_mount`.

**Cost.** New files in the spool, with a format of their own, and a few syncs each two seconds for each log that waits.
