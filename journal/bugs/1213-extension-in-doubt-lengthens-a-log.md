# 1213: a log's extension of unknown outcome is appended as zeros (open)

**Shows.** In a review of [1210](1210-failed-truncation-ends-a-log.md). `ftruncate` of a log to a greater length gives `ETIMEDOUT`, its request is lost, and another machine appends.
The zeros then follow that machine's line, so the log is longer than was asked. No line is lost.

**Cause.** [1110](1110-truncated-log-too-long.md) takes the zeros back only within the call. After it they are unsaved bytes like any others, and a log that is overtaken appends those.

**Left to try.** Nothing has been built. The draft and its note in the spool could keep the stretch of zeros, and leave it out when the extension is given up.

**Test.** `extension-in-doubt-lengthens-a-log.py`, which is expected to fail.
