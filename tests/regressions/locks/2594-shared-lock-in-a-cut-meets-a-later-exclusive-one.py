#!/usr/bin/env python3
"""Owed (L2): an exclusive lock excludes a shared one on any mount.

Instead: a region that is cut off goes on granting shared locks, so that reads continue, and cannot know of an
exclusive lock that the primary has granted since.
"""

import fcntl
import os
import subprocess

from rig import Cluster, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    east, west = c.mount("east"), c.mount("west")
    (east / "lock").touch(), c.run("sync", region="west")
    if os.environ.get("CONTROL") != "1":
        c.dev("cut", "west")
    fcntl.flock(os.open(east / "lock", os.O_RDWR), fcntl.LOCK_EX)
    is_granted = lambda: subprocess.call(["sh", "-c", 'flock -s -n 3 3< "$0"', west / "lock"]) == 0
    promise(not within(15, is_granted), "the west has a shared lock beside the east's exclusive one")
