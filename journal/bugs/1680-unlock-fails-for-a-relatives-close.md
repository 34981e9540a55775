# 1680: a lock or an unlock failed because a relative closed the file

**Showed.** The test of SQLite's WAL mode ran for ever, once in two runs. One process held the WAL index and retried without a system call: an unlock had failed, so SQLite believed that it still had that lock.
A child that locked and unlocked 400 times, while its parent opened and closed the file, got 54 errors: `ENOTCONN` from the unlock, and `ESTALE` from the lock. It needs no mapping.

**Cause.** A grant and an unlock also go through the drafts that the caller's ancestors have of the file. One of those could end between being listed and being used. An ended draft says `ENOTCONN`, and its inode may be forgotten.

**Fix.** An unlock passes over a draft that has ended with nothing unsaved, and a grant over one whose inode the kernel does not have.

**Test.** `a_lock_does_not_fail_because_a_relative_opens_and_closes_the_file`.
