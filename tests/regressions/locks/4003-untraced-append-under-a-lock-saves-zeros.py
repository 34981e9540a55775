#!/usr/bin/env python3
"""Owed (L3): an append under a lock goes to the end of the newest version, or the lock is refused.

Instead, on a mount that may not look at its caller's descriptors, the kernel kept the length from before another mount had shortened
the file. `RWF_APPEND` wrote beyond the end, and zeros were saved. The lock is now refused until the file is opened again.
"""

import errno
import fcntl
import os

from rig import Cluster, promise

NEW = b"compacted\n"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    here = c.untraced_mount()
    for lock, refusal in (fcntl.flock, errno.EBADF), (fcntl.lockf, errno.ESTALE):
        c.run("put", "-", name := f"/{lock.__name__}", data=b"record\n" * 3)
        log = os.open(here / name[1:], os.O_RDWR)
        c.run("put", "--replace", "-", name, data=NEW)
        try:
            lock(log, fcntl.LOCK_EX)
        except OSError as error:
            promise(error.errno == refusal, f"the lock gave {error}")
            os.close(log)
            lock(log := os.open(here / name[1:], os.O_RDWR), fcntl.LOCK_EX)
        os.pwritev(log, [b"next\n"], -1, os.RWF_APPEND)
        os.close(log)
        promise((saved := c.run("cat", name)) == NEW + b"next\n", f"{saved} is saved")
    print("held")
