# 1210: a log's truncation whose save had failed took another appender's lines later

**Showed.** In a review of [1120](1120-ftruncate-of-a-log-fails-another-appender.md). With the storage nodes paused, `ftruncate` of a log gave `ETIMEDOUT`. After the outage another mount appended first.
A second process, which shares the log and only appends, got `ESTALE`, and its line was only in the spool (M5).

**Cause.** The truncation stayed in the draft, for a save that nothing could take back. In a full cluster it did so although the call had returned 0.

**Fix.** A truncation whose save is refused is taken back in its call, which gives that error. If the outcome is unknown it stays, marked `may_yield`, in the log's note too.
A save that is then overtaken gives it up, as `ETIMEDOUT` allows, and appends what was written after it.
In a full cluster the call goes on to save the truncation without the unsaved lines, and has those at hand until it knows the outcome.

**Test.** `1210-failed-truncation-ends-a-log-later.py`.

**Cost.** In a full cluster a truncation that needs room gives `ENOSPC` itself, where the close did. The note's format 3, which no release has written, has one more field.

**Limit.** By reading only: in a full cluster, a crash of the mount within the call can leave the old note, and the lines that were to be cut off are then appended.
