# 5220: files below 2,048 directories never expire

**Found by** the review of b8b6e82a.

**Showed.** A file 2,050 levels down was still there after 44 s, under an expiry of 2 s (J8). Any user can so keep files in scratch for good.

**Cause.** `chain` (`metadata/src/policies/queries.rs`) gave up at `MAX_DEPTH`, and now climbs any number of levels. But the removal names its whole path, and `validate` refuses one that long.

**Fix.** A removal that comes from a metadata node is exempt from the limits on paths. It is an expiry, or a removal that the node which took it has checked.

**Option that lost.** To refuse a deeper `mkdir` or move. A move cannot cheaply tell how deep its subtree is.

**Cost.** Such a log entry has 8 bytes for each level.

**Test.** `5220-files-below-2048-directories-never-expire.py`.
