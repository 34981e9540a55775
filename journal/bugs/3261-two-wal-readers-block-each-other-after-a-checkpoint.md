# 3261: two readers of a WAL database block each other

**Found by** a tester of the fix of 3187.

**Showed.** After a checkpoint, both readers on one read-only mount got "locking protocol".

**Cause.** By reading, they share the kernel's inode of the log, so neither can move it to the new version.

**Open, and nothing was built.** Each could get an inode of its own, as for the database.

**Test.** `two-wal-readers-block-each-other-after-a-checkpoint.py` is expected to fail.
