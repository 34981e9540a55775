# A full spool dropped a log's waiting lines

**Found by** the review of f470ff93.

**How it showed.** In an outage a job's close gave `ETIMEDOUT`, which promises a later save. Another process's append then filled the spool, and the job's line never arrived.

**Cause.** Any error of the spool ended the draft, and all of a user's appenders share one.

**Fix.** A log cuts its spool back to the length before the write, and refuses only that write. The same goes for `ENFILE`, `EIO` and `ESRCH`. No other design was tried.
On the way I found that a refused write had already moved its writer's position, so that a retry by a standard error could land on other machines' lines. The position now moves only once the bytes are taken.

**Cost.** None. A failed write into the middle of a log still ends it, since it may have changed a part.

**Test.** `1904-full-spool-drops-a-logs-waiting-lines.py`.
