# 835: dozens of threads that prefetch an unreachable file still stop all cached reads of a mount

**Open.** It is what the fix of [794](794-waiting-prefetcher.md) leaves.

**Showed.** `many-prefetchers-stop-all-reads-of-a-mount.py`, with 80 processes.

**Cause.** Any of a waiting thread's last five reads may be the one that it waits for, and to fail that one gives a false `EIO` or `SIGBUS`. So none is given up.

**Left to try.** Without `FUSE_ASYNC_READ` read-ahead takes no slots at all. Our FUSE library always asks for that flag, and the cost in speed has not been measured.

**Test.** The script, which is expected to fail.
