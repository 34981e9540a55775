# 3262: a bind-mounted file shows its old length

**Found by** a tester of the fix of 1920.

**Showed.** After a rewrite elsewhere, `stat` gave the old length until somebody opened the file.

**Cause.** By reading, only an open refreshes a bound inode, and this call looks like an `fstat`.

**Open, and nothing was built.** It could refresh the inode if nobody has that open.

**Test.** `stat-of-a-bound-file-shows-a-length-that-it-does-not-have.py` is expected to fail.
