# 1120: a log's refused truncation takes another appender's lines with it (open)

**Shows.** Five times in seed 560005 of the audit, with no need of a fault. Two processes of one mount have a log open with `O_APPEND`. One shortens it by `ftruncate`, and another mount appends before that is saved.
The second process, which only appends, gets `ESTALE`, and its lines are only in the spool (M5). A shell or a logger that checks nothing does not learn of it.

**Cause.** One user's appenders share a draft (rule 8). A shorter length makes its save a rewrite of the version that it follows, and `Draft::merge` has no way on for that. So the whole draft fails.

**Left to try.** Nothing has been built. The call that shortens a log could save it, and take the truncation back if that save is overtaken.

**Test.** `ftruncate-of-a-log-fails-another-appender.py`, which is expected to fail.
