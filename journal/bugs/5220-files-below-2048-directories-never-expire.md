# 5220: files below 2,048 directories never expire

**Open.** One of its two causes is gone, and the script still fails.

**Found by** the review of b8b6e82a.

**Shows.** A file 2,050 levels down was still there after 44 s, under an expiry of 2 s (J8). Any user can so keep files in scratch for good.

**Cause.** `chain` (`metadata/src/policies/queries.rs`) gave up at `MAX_DEPTH`, and now climbs any number of levels. But the removal names its whole path, and `validate` refuses one that long.

**Fix left to try.** Exempt a removal that comes from a metadata node from the limits on paths. To refuse a deeper `mkdir` or move would not do, since a move cannot cheaply tell how deep its subtree is.

**Test.** `5220-files-below-2048-directories-never-expire.py` is expected to fail.
