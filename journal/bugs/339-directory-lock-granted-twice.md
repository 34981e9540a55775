# 339: `flock` on a directory is granted on two mounts at once

This is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

**No fix is possible in a FUSE mount.**

**Cause.** The kernel's FUSE driver has no lock operation for directories, so it keeps those locks itself. With the mount's process stopped by `SIGSTOP`, `flock` on an open directory still returned 0.

**Why nothing helps.** Let two mounts each have the directory open, and nobody have the lock. Either may call `flock(LOCK_EX | LOCK_NB)` next, and its kernel answers alone. A mount can only
influence that beforehand, by holding the kernel's lock itself. If neither does, both calls succeed. If one does, its caller is refused a lock that is free, for as long as anyone on
the other machine is listing the directory, and leaves no trace that the mount could react to.

**Test.** The script, which requires what does happen. Lock a file in the directory instead.
