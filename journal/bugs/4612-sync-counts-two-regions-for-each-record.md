# 4612: `sync --contents` counts two regions for each record, not for the file

**Open.** Found by the audit, on seed 436268, in round `placed-29166`.

**Showed.** A directory's policy named the east. The west wrote a file there, and the north appended to it. `sync --contents` of the file exited with 0, and `stat` then named only the east (J4).

**Cause, by reading.** `until_replicated` asks of each record by itself whether two regions have it, the named ones among them. The body was in the west and the east, and the append presumably in the north and the east. A region holds a file only if it holds all of its records.

**What it costs.** No bytes: each record is in two regions, so the file outlasts the loss of any one (S3), and the missing copies are queued. But until those are made, no second region can serve it alone.

**Fix, not built.** The wait must intersect the holders of a version's records, as `stat` does. It was found minutes before the release's last tests.

**Test.** No script, since it is a race between three copies. The audit's `placed` meets it rarely, and reports `sync-returns-early`. That check is unchanged.
