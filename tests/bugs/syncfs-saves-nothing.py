#!/usr/bin/env python3
"""A limit: `syncfs` returns 0 and saves no open file, since the kernel does not tell the mount. `fsync` saves it."""

import ctypes
import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    path, elsewhere = c.mount() / "f", c.mount() / "f"
    path.write_bytes(b"old")
    fd = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(fd, b"new")
    promise(ctypes.CDLL(None).syncfs(fd) == 0, "syncfs failed")
    promise(elsewhere.read_bytes() == b"old", "syncfs saved the file")
    os.fsync(fd)
    promise(c.run("cat", "/f") == b"new", "fsync did not save the file")
