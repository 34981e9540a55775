"""Owed (D2): a mount behaves as POSIX says, by which a close marks no time for update, and git leaves the same as on a local disk.

Instead the close sets `ctime`. git notes a file's times by `fstat` before it closes it, so if a second ticks in between it takes a file that it has just
checked out for one that has been changed, and `git rebase` stops.
"""

import os
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for name, size in ("small", 10), ("large", 100_000):
        file = os.open(mount / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
        os.write(file, bytes(size))
        if CONTROL:
            os.fsync(file)  # So the close has nothing to save.
        before = os.fstat(file)
        time.sleep(0.05)
        os.close(file)
        after = os.stat(mount / name)
        promise(
            after.st_ctime_ns == before.st_ctime_ns,
            f"the close of a {name} file moved its ctime by {(after.st_ctime_ns - before.st_ctime_ns) / 1e6:.1f} ms",
        )
    print("held")
