# 833: an idle reader missed the appends to a file that had been moved

**Showed.** `833-idle-reader-misses-appends-to-a-moved-file.py`.

**Cause.** A reader follows a move by the old name's history, and looked only when it read. That history lasts for the retention period.

**Fix.** The looks of [832](832-sendfile-never-sees-appends.md) follow moves too, and come at least four times in a retention period.

**Test.** The script.

**Cost.** That of 832.
