# 5411: `job > tmp 2>&1; mv tmp final` published a part

**Found by** the review of b8b6e82a.

**How it showed.** After a kill of the mount, `mv` on any mount published the first lines.

**Cause.** A stream that is its writer's standard error is a log, and no log was marked in the cluster.

**Fix.** Every stream that has created or emptied its file, and does not append, is marked. If it goes on after a refused write, the mark stays. Private files and appenders have a [write intent](../write-intents.md).

**Cost.** `daemon > log 2>&1` can be rotated only on its own mount, and not at all once that has died. `>>` has neither limit.

**Test.** `5411-mv-publishes-part-of-a-job-whose-mount-was-killed.py`, which kills or stops the mount at each step of a job, with a full spool too.
