# 5414: an open just after a refused one read an old version

**Found by** the review of b8b6e82a.

**How it showed.** Under `--cache`, 100 of 100 such opens read a file that had been replaced.

**Cause.** An open skipped its own lookup if the thread had made one for an open in the last 25 ms. That of a refused open counted too.

**Fix.** The shortcut is gone, and the open of a kept name always asks. A lookup for an open gives the name no lifetime, so a cold open still takes one request.

**Cost.** The first `stat` of a file that has only been opened asks the cluster.

**Test.** `5414-open-just-after-a-refused-one-reads-an-old-version.py`.
