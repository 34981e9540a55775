# 3261: two readers of a WAL database blocked each other

**Found by** a tester of the fix of [3187](3187-a-wal-reader-kept-old-rows.md).

**Showed.** After a checkpoint, both readers on one read-only mount got "locking protocol".

**Cause.** The two processes shared the kernel's inodes of the log and of its index, and so their cached pages. A lock moves an inode to a rewritten version only if all who have it open may move, so each reader held the other back.

**Fix.** A process already got an inode of its own for a database. It now gets one for a file whose name ends in `-wal` or `-shm` too, if it opens that as SQLite does.

**Cost.** Each such process caches the log's pages for itself, and the second one's open walks its path twice.

**Test.** `3261-two-wal-readers-block-each-other-after-a-checkpoint.py`.
