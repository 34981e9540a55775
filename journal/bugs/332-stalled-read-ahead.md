# 332: one stalled reader stopped all reads of a mount

**Showed.** `332-one-stalled-reader-stops-all-reads-of-a-mount.py`.

**Cause.** Read-ahead waited out an outage like any read, and each piece kept one of the kernel's 256 background requests.

**Fix.** Read-ahead that has taken 3 s may keep 64 of them. The rest fails, and the kernel asks again, in the foreground, for a page that is needed.
Nothing in a request marks it as read-ahead, and failing any other read would give its caller `EIO`. So the mount goes by `/proc/PID/wchan`: a thread that sleeps anywhere but in
the wait for an answer has no other read under way. Where that cannot be seen, as for a thread that never sleeps or may not be traced, the request waits as before. [794](794-waiting-prefetcher.md) is what was left.

**Test.** The script, and `332-many-stalled-readers-stop-all-reads-of-a-mount.py`, in which 420 readers wait and all get their bytes.

**Cost.** Other reads can still stall for some seconds. The pages of read-ahead that was given up may come one at a time.
