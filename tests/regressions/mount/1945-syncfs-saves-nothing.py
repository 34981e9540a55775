#!/usr/bin/env python3
"""Owed (D2): `syncfs` saves the files that are open.

Instead: it returns 0 and saves none, since Linux tells a mount nothing of it.
"""

import ctypes
import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    path, elsewhere = c.mount() / "f", c.mount() / "f"
    path.write_bytes(b"old")
    fd = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(fd, b"new")
    given(ctypes.CDLL(None).syncfs(fd) == 0, "syncfs failed")
    found = elsewhere.read_bytes()
    os.fsync(fd)
    given(c.run("cat", "/f") == b"new", "fsync did not save the file")
    given(found in (b"old", b"new"), f"another mount read {found}")
    promise(found == b"new", "syncfs did not save the file")
