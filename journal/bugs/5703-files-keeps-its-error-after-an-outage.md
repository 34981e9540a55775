# 5703: Files keeps its error after an outage

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** 30 s after the cluster is back, the page still says "The cluster does not answer" (T5).

**Cause, by reading.** `show()` in `console/page/main.js` asks again only for the overview and Top.

**Fix left to try.** Ask again after every failure that may pass.

**Test.** `5703-files-keeps-its-error-after-an-outage.py` is expected to fail.
