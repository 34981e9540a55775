#!/usr/bin/env python3
"""Owed (E1, E3, M5): a writer whose saved version was given up gets ESTALE. EROFS means that the primary cannot be reached.

Instead, on a healthy cluster after a rejoin, an update of a large file that was synced in the lost history waits for the whole timeout and gets EROFS.
CONTROL=1 makes the file small.
"""

import errno
import os

from rig import Cluster, given, promise, within

IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    size = 100_000 if IS_CONTROL else 6 << 20
    c.run("put", "-", "/table", data=os.urandom(size))
    east = c.mount("east", "--timeout", "10s")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "east")
    table = os.open(east / "table", os.O_RDWR)
    os.pwrite(table, b"east", 100)
    os.fsync(table)
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(40, promote), "no promotion")
    c.dev("heal")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    c.run("admin", "wait-healthy", "--timeout", "40s", region="west")
    (east / "other").write_bytes(b"writes work")
    try:
        os.pwrite(table, b"more", size - 100)
        os.fsync(table)
    except OSError as error:
        promise(error.errno != errno.EROFS, f"it gets {error}")
