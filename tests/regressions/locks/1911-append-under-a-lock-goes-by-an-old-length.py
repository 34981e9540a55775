"""Owed (L3, D2): a grant shows the newest version, so an append under the lock goes to its end, and leaves the position there.

Instead the kernel keeps the old length if another mount has made the file shorter. `pwritev2` with RWF_APPEND then writes beyond the end, and zeros that nobody
wrote are saved. After a write with O_APPEND, `tell()` gives an offset at which the record is not. Every call succeeds.
"""

import fcntl
import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
OLD, NEW = b"record\n" * 3, b"compacted\n" * (5 if CONTROL else 1)

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there, wrong = c.mount(), c.mount(), []
    for name, flags in (("by-call", 0), ("by-open", os.O_APPEND)):
        (there / name).write_bytes(OLD)
        log = os.open(here / name, os.O_RDWR | flags)
        with open(there / name, "r+b", buffering=0) as other:
            fcntl.flock(other, fcntl.LOCK_EX)
            other.truncate(0)
            other.write(NEW)
        fcntl.flock(log, fcntl.LOCK_EX)
        os.pwritev(log, [b"next\n"], -1, 0 if flags else os.RWF_APPEND)
        end = os.lseek(log, 0, os.SEEK_CUR)
        os.close(log)
        saved = c.run("cat", f"/{name}")
        if saved != NEW + b"next\n" or end != len(saved):
            wrong.append(f"{name}: {saved} is saved, and the position after the append was {end} of {len(saved)}")
    promise(not wrong, "; ".join(wrong))
