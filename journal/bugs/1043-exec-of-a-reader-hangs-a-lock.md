# 1043: a reader's `exec` could hang all locks on its file for good

**Showed.** A reader holds a shared lock on an outdated version, and calls `exec` while another lock is granted.

**Cause.** The grant has the reader's descriptors bypass the cache (710). `pidfd_getfd` waits for the `exec`, whose close waits to unlock, which waits for the grant.

**Fix.** The grant does not wait for a process that is in `exec`, as in [1038](1038-exec-hangs-a-file.md). The descriptors that are left are changed afterwards.

**Test.** `1043-exec-of-a-reader-hangs-a-lock.py`.

**Cost.** One more thread for each reader in such a grant.
