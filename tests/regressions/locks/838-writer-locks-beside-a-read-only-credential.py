#!/usr/bin/env python3
"""Owed (L2): a shared lock excludes an exclusive one, between mounts too.

Instead a writer gets its lock beside the shared one of a mount whose credential can only read, with no fault.
"""
import fcntl
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    c.run("issue", c.dir, "read-only:0:0", c.root / "reader")
    there, here = c.mount(), c.mount("east", "--cluster", c.root / "reader")
    (there / "f").write_text("x")
    fcntl.flock(os.open(here / "f", os.O_RDONLY), fcntl.LOCK_SH)
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(os.open(there / "f", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        promise(False, "a writer has an exclusive lock beside the shared one of a mount that can only read")
    print("held")
