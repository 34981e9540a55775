# 5517: the close of an abandoned file says `EROFS`

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** On a healthy cluster the close waits 30 s, and says "write refused, and nothing was changed: too many of the file's blocks are damaged or out of reach". `ESTALE` is meant (E1).

**Cause.** By its message, the writer finds its blocks erased, tries until its deadline as it would in an outage, and reports a refusal.

**Fix left to try.** Ask whether the upload has been fenced before waiting for its blocks.

**Test.** `5517-close-of-an-abandoned-file-says-erofs.py` is expected to fail.
