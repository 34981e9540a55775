# 1213: a log's extension of unknown outcome is appended as zeros

**Shows.** In a review of [1210](1210-failed-truncation-ends-a-log.md). `ftruncate` of a log to a greater length gives `ETIMEDOUT`, its request is lost, and another machine appends.
The zeros then follow that machine's line, so the log is longer than was asked. No line is lost.

**Cause.** [1110](1110-truncated-log-too-long.md) takes the zeros back only within the call. After it they are unsaved bytes like any others, and a log that is overtaken appends those.

**Fix.** The rule of 1210 now covers extensions. The log's lines are saved first, so that the zeros are all that is unsaved. `Unsaved::from` then says where the truncation ends, for a longer length as for a shorter one,
and a save that is overtaken appends only what lies beyond that. The note in the spool has that field already, so the rule needs no new format to hold across a crash of the mount. That case has only been read, not run.

**Not chosen.** To keep the extension as a version and a length beside the draft. That needs a new field in the note, and a second kind of save.

**Cost.** One more save when a log with unsaved lines is lengthened.

**Test.** `1213-extension-in-doubt-lengthens-a-log.py`, which now also appends a line after the zeros. The mount's model requires the earlier save.
