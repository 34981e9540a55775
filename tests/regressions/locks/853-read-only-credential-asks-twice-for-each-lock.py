#!/usr/bin/env python3
"""Owed: under a credential that can only read, a shared lock is granted once the primary has found no writer.

Instead the mount asked again. SQLite takes two locks for a query, so in another region it needed four free moments in a row,
and beside a busy writer it got "database is locked".
"""
import fcntl
from rig import *

ROUND_TRIP_MS = 300


def takes_one_round_trip(fd):
    began = time.monotonic()
    fcntl.flock(fd, fcntl.LOCK_SH)
    took = time.monotonic() - began
    fcntl.flock(fd, fcntl.LOCK_UN)
    return took < 2 * ROUND_TRIP_MS / 1000


with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 1, "--rtt", ROUND_TRIP_MS) as c:
    c.run("issue", c.dir, "read-only:0:0", c.root / "reader")
    c.run("touch", "/f"), c.run("sync", region="west")
    fd = os.open(c.mount("west", "--cluster", c.root / "reader") / "f", os.O_RDONLY)
    promise(within(45, lambda: takes_one_round_trip(fd)), "every lock took two round trips")
    print("held")
