# 842: an idle read-only SQLite connection fails another's queries

**Open.**

**Showed.** Two processes on one mount had connections with `mode=ro`, and one had made no query. After a commit the other got "disk I/O error".

**Cause.** They share the old version's kernel inode. A grant moves that only if each other reader is between two `fcntl` locks. One that has never locked cannot be told from `cp`, which must keep its version.

**Left to try.** Give each process an inode of its own for a file that has been updated in place. Its readers would then share no cache.

**Test.** The script, which is expected to fail.
