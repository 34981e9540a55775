# 1212: a log's truncation whose outcome the cluster had forgotten ended the log

**Showed.** In a review of [1210](1210-failed-truncation-ends-a-log.md). `ftruncate` of a log gave `ETIMEDOUT`, a second process appended, and the mount was killed. Another machine appended.
A mount that came more than ten minutes later gave the log up, and the second process's line was only in the spool (M5).

**Cause.** Once an answer is forgotten the file has to tell. If that had changed, only an append was tried again.

**Fix.** A truncation that may be given up counts as an append there. Its next save is overtaken, and appends what was written after it.

**Test.** `1212-truncation-in-doubt-outlives-its-mount.py --forget`, which takes eleven minutes, since nothing can advance a real cluster's time. CI runs it without the wait, which passes without this fix.

**Cost.** As for any forgotten append: lines that were saved and then overwritten are saved again.
