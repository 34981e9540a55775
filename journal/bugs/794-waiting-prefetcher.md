# 794: a thread that prefetches and then waits in a direct read still stops all cached reads of a mount

**Open.** It is what the fix of [332](332-stalled-read-ahead.md) leaves.

**Showed.** `waiting-prefetcher-stops-all-reads-of-a-mount.py`.

**Cause.** The thread waits for one of its requests, and the mount cannot tell which. Their order does not tell either, since the kernel holds read-ahead back while its slots are full.

**Left to try.** Without `FUSE_ASYNC_READ` read-ahead takes no slots at all. Our FUSE library always asks for that flag, and the cost in speed has not been measured.

**Test.** The script, which is expected to fail.
