# 5418: the restart of a crashed snapshot mount showed an empty directory

**Found by** the review of b8b6e82a.

**How it showed.** 1,119 opens got `ENOENT` over eight restarts.

**Cause.** A snapshot's mount had code of its own, which unmounted the dead one first.

**Fix.** Both kinds of mount go through `Stack`.

**Cost.** None.

**Test.** `5418-restart-of-a-crashed-snapshot-mount-shows-an-empty-directory.py`.
