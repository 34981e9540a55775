#!/usr/bin/env python3
"""A file that is open can be locked and read after it has been removed.

Instead a lock through a descriptor that could write made its process's read-only descriptor give ESTALE.
"""
import fcntl, os
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    a = c.mount()
    c.run("put", "-", "/f", data=b"y")
    reader, writer = os.open(a / "f", os.O_RDONLY), os.open(a / "f", os.O_RDWR)
    os.unlink(a / "f"), fcntl.lockf(writer, fcntl.LOCK_EX)
    try:
        read = os.pread(reader, 9, 0)
    except OSError as error:
        read = error
    promise(read == b"y", f"the read gave {read!r}")
    print("ok")
