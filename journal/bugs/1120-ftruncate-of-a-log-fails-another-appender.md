# 1120: a log's refused truncation takes another appender's lines with it

**Showed.** Five times in seed 560005 of the audit, with no need of a fault. Two processes of one mount have a log open with `O_APPEND`. One shortens it by `ftruncate`, and another mount appends before that is saved.
The second process, which only appends, gets `ESTALE`, and its lines are only in the spool (M5). A shell or a logger that checks nothing does not learn of it.

**Cause.** One user's appenders share a draft (rule 8). A shorter length makes its save a rewrite of the version that it follows, and `Draft::merge` has no way on for that. So the whole draft fails.

**Fix.** As in [1110](1110-truncated-log-too-long.md), the call saves the log: first its unsaved lines, and then the truncation. If that is overtaken it is taken back, the call gives `ESTALE`, and the log goes on.

**Test.** `1120-ftruncate-of-a-log-fails-another-appender.py`, and two truncations at once in `1110-truncated-log-ends-up-longer-than-asked.py`.

**Cost.** One or two saves in the call. A program that empties and refills a file through an `O_APPEND` descriptor now always shows it empty in between, as on a local disk.
For a call whose own save fails, see [1210](1210-failed-truncation-ends-a-log.md).
