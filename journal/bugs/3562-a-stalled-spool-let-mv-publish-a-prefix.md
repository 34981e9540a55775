# 3562: a stalled spool let `mv` publish the start of a job's output

**Found by** a tester of an attempt at [3108](3108-a-spooled-file-hangs-with-its-spool.md), which caused it.

**How it showed.** The spool's disk stalled for longer than the timeout during `job > tmp 2>&1; mv tmp final`. The job's write gave `ETIMEDOUT`, the job ended, and the `mv` put its start in the place of a good file. Before that fix the job waited, and its output was whole.

**Cause.** A log's writer was answered at the timeout, and all that it had written was then saved. Nothing showed that the job had been broken off.

**Fix.** At first only a private file's writer was answered so. Then the whole attempt was undone.

**Cost.** That wait is a part of [3108](3108-a-spooled-file-hangs-with-its-spool.md) again.

**Test.** `3562-hung-spool-lets-mv-publish-half-of-an-output.py`.
