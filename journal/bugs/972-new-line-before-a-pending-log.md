# 972: a new mount's lines went before those that its predecessor had left

**Showed.** With 40 pending logs, and `printf 2 >> log` as soon as the next mount was up.

**Cause.** The mount took the logs up while it already served calls. By reading, a mount that was stopped in the middle of that could also delete those that it had not come to. We could not make that happen.

**Fix.** It takes them up before it serves. A log's files are removed only once a draft has them. A mount that begins while its predecessor still runs takes them up within 10 s of that one's end, and their lines then come like another machine's.

**Test.** `972-new-line-goes-before-a-pending-log.py`.

**Cost.** A mount starts later by a few syncs for each pending log.
