# An append under a lock went by an old length

**Found by** the review of f470ff93.

**How it showed.** Another mount shortened a file under its lock. After the next grant, `RWF_APPEND` wrote at the old end, so zeros were saved, and `tell()` after an `O_APPEND` write was wrong.

**Cause.** A grant told the kernel the length by storing the last byte, which only ever raises it.

**Fix.** After a grant that shortens a file, the mount calls `statx` with `AT_STATX_FORCE_SYNC` on the locker's descriptor, before it replies.

**The option that lost.** Reading `RWF_APPEND` from the caller's registers would leave `tell()` and `FIONREAD` wrong.

**Cost, and what is left.** One request from the mount to itself, for such a grant only. It needs the right to look into the locker's `/proc/PID/fd`.

**Test.** `1911-append-under-a-lock-goes-by-an-old-length.py`.
