#!/usr/bin/env python3
"""A reader keeps the version that it opened. Only one that merely polls a rewritten file gets `ESTALE` from `fstat`.

Instead one that reads between its calls of `fstat` gets it too, if the kernel has the pages.
"""
import os, time
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    (a / "f").write_bytes(b"old" * 10_000)
    fd = os.open(b / "f", os.O_RDONLY)
    os.pread(fd, 3, 0), (a / "f").write_bytes(b"new")
    for _ in range(8):
        try:
            seen = os.fstat(fd).st_size, os.pread(fd, 3, 0)
        except OSError as error:
            seen = error
        promise(seen == (30_000, b"old"), f"the reader got {seen}")
        time.sleep(0.6)
    print("ok")
