# 3103: on a user's mount a reader missed appends after a move by link

**Found by** the author of the fix of [2738](2738-a-reader-missed-appends-after-a-move-by-link.md), which left it.

**How it showed.** After `link` and `unlink` of a log, a reader on a mount with a `user` credential never saw another line, and got no error.

**Cause.** A node told only root in which names a removed file goes on, since a name may be secret.

**Fix.** It tells a user of a surviving name too, if that user could have listed its directory at the time of the removal. A file that leaves for a directory that the user cannot list is not followed, much as after a rename into a closed one.

**Cost.** One more read of the shard when a user locates a linked file under a name that has gone. It needs `finalize`, as 2738 does: the older format has no place for the pointer.

**Test.** `3103-users-reader-misses-appends-after-a-move-by-link.py`.
