# 1023: SQLite with the `unix-dotfile` VFS read old rows, and undid others' commits

**Showed.** Two processes kept connections open, on one mount or two. One did not see the other's commits, and its own gave "disk I/O error".
That left a journal of old pages. The next connection with the usual locks rolled it back, and both confirmed commits were gone.

**Cause.** That VFS locks by `mkdir db.lock`. Only the grant of a `flock` or `fcntl` lock moved a descriptor to the newest version.

**Fix.** If a process has `db` open with SQLite's flags and has taken no `fcntl` lock on it, its `mkdir db.lock` moves its descriptors as a grant does, and its `rmdir` saves first.
If they cannot be moved, the directory is removed again and `mkdir` gives `ETIMEDOUT`, which SQLite takes for "busy".

**Not chosen.** To take a lease too would keep out programs that a local disk lets in.

**Test.** `sqlite_that_locks_by_a_directory_sees_and_keeps_every_commit`.

**Cost.** A lookup or two for each such `mkdir`.

**Limits.** SQLite before 3.31 opens without `O_NOFOLLOW`, and is not recognised. With `nolock=1`, the rule for any lock file holds: open the data after you have the lock.
