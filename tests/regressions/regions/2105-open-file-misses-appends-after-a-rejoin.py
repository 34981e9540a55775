"""Owed (L3, M23, M10): a reader sees appends within a second, and a grant shows the newest version.

Instead, after a region has rejoined whose time had run ahead of the survivors', a file that was open there keeps its old length, under a lock too, until
somebody looks up a name on that mount. The file itself was never changed in the lost region.
"""

import fcntl
import os
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("put", "-", "/log", data=b"head\n")
    east, west = c.mount("east"), c.mount("west")
    c.run("sync", region="west")
    c.dev("cut", "east")
    time.sleep(45)
    c.run("mkdir", "/other")
    log = os.open(east / "log", os.O_RDONLY)
    os.pread(log, 100, 0)
    given(
        within(
            60, lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
        ),
        "no promotion",
    )
    c.dev("heal")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    c.run("admin", "wait-healthy", "--timeout", "60s", region="west")
    time.sleep(5)
    if os.environ.get("CONTROL") == "1":
        (east / "anything").exists()
    with open(west / "log", "ab") as file:
        file.write(b"more\n")
    c.run("sync")
    time.sleep(3)
    try:
        fcntl.flock(log, fcntl.LOCK_SH)
        shown = os.fstat(log).st_size, os.pread(log, 100, 0)
    except OSError:
        shown = None
    os.close(log)
    promise(
        shown in (None, (10, b"head\nmore\n")),
        f"3 s after the append, and under a lock, the size and bytes are {shown}",
    )
