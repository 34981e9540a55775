# 730: a FIFO that a user may open one way can be reopened the other way

This was left open at first, and later [mended as 4221](2214-a-mount-is-not-asked-for-some-rights.md) by refusing the first open.

**Showed.** A user who may only read a FIFO of mode 644 reopens it to write through `/proc/self/fd`.

**Cause.** The kernel opens FIFOs without asking the mount, which since 405 judges them at the lookup. A reopen has no lookup.

**Fix.** None.

**Failed attempt.** We mounted with `default_permissions`. The script then held, and all three scripts of 204 failed: writes went to directories that their paths had left, which is worse. The kernel then asks for
attributes in the middle of each walk, by the request that ends a `stat`, so the mount loses the hops that a write has to check. It would also cost a request for each component of every path.

Two more attempts with that option are under [894](894-inotify-in-an-unreadable-directory.md). By reading, the only other thing that makes the kernel refuse the reopen is an inode that is marked bad, and the next lookup would then get another pipe.

**Test.** Its script, which requires what does happen.

**Cost.** None.
