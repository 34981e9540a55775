# 2416: a quota's purge took files that a lagging region still listed

**Found by.** The review of f470ff93.

**Showed.** West listed files that east had removed and purged. `get -r` exited with 1, and `cat` of a copy said "retry".

**Cause.** The purge deleted the record at once, and a learner applies that ahead of its region's tide mark. A walk reads at one instant, and was answered like a read of the past.

**Fix.** The record stays until every region has passed the removal: see [1802](1802-a-quota-purged-a-file-that-a-cut-off-region-had-open.md). That mended `cat`. A walk that meets a purged version now says "retry".

**Options that lost.** A lookup could say that it is a walk's, and get the bytes while they are kept. That is better, and was not built for lack of time.

**Cost.** `get -r` of such a directory cannot succeed until the region has caught up.

**Test.** `2416-quota-purge-takes-files-that-a-lagging-region-still-lists.py`.
