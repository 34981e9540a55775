# 835: dozens of threads that prefetched an unreachable file stopped all cached reads of a mount

**Showed.** `835-many-prefetchers-stop-all-reads-of-a-mount.py`, with 80 processes. It is what the fix of [794](794-waiting-prefetcher.md) had left.

**Cause.** Any of a waiting thread's last five reads may be the one that it waits for, and to fail that one gives a false `EIO` or `SIGBUS`. So none was given up, and they kept all 256 of the kernel's slots.

**Fix.** For each read that has waited 3 s and is kept, the mount raises the kernel's limit by one until that read ends (`mount/fusectl.rs`).
We did not drop `FUSE_ASYNC_READ`: our FUSE library has no way to, and a reader would then wait for its read-ahead. A high limit from the start would let one thread lock gigabytes of pages.

**Not covered.** The kernel's limit ends at 65,535, or at `max_user_bgreq` for a mount that is not root's. That also needs `fusectl` to be mounted. The script failed without, so such a mount now begins with 2,048 slots, which by our count last for about 400 threads. Callers outside the mount's pid namespace get no extra slots.

**Test.** The script, and `835-many-prefetchers-stop-a-mount-without-fusectl.py`.

**Cost.** Other reads still wait 3 s for each 256 requests that stall. One more descriptor for each mount.
