# 3304: a cut of just over the retention period lost a removed file that was open there

**Found by** a tester of the core. The fix of [921](921-stopped-reader-loses-its-file.md) had left it.

**Showed.** With a retention of 40 s, a mount in west had a removed file open. After a cut of 52 s its reader got `EIO`, though `region_grace` was seven days.

**Cause.** Pruning waited for an absent region only as far as its tide mark. So all that had ended before the cut went after one retention period, and so did the pins of open files, which the region could not renew.

**Fix.** A client pins an open file eight times in a retention period. So while a region is away, pruning stays a quarter of that period before its tide mark, for up to `region_grace`. It stays there for 5 to 15 s after the region has returned, in which its clients renew their pins.

**Cost.** What was removed in the last quarter of a retention period before a cut keeps its room until the cut ends. That does not grow during the cut.

**Test.** `3304-cut-longer-than-the-retention-costs-an-open-file.py`.
