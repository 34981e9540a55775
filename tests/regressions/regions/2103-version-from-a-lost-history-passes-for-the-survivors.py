"""Owed (M5, L3, F5): a save fails unless the name still holds the version that it follows, and a grant shows the newest version.

Instead a version is known by its last rewrite and its length. If a lost region and the survivors have each appended as many bytes, as with records of one
size, the two pass for the same after `admin rejoin`. An update from the lost region then undoes the survivors' confirmed append, under a lock too.
"""

import contextlib
import fcntl
import os
import time

from rig import Cluster, given, promise, within

KEPT = b"west" * (2 if os.environ.get("CONTROL") == "1" else 1) + b"\n"


def append(path, line):
    with open(path, "ab") as file:
        file.write(line)


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("put", "-", "/table", data=b"head\n")
    east, west, shown = c.mount("east"), c.mount("west"), None
    c.run("sync", region="west")
    c.dev("cut", "east")
    append(east / "table", b"east\n")
    time.sleep(1)
    table = os.open(east / "table", os.O_RDWR)
    given(os.pread(table, 100, 0) == b"head\neast\n", "the old primary did not go on")
    given(
        within(
            60, lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
        ),
        "no promotion",
    )
    append(west / "table", KEPT)
    c.dev("heal")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    c.run("admin", "wait-healthy", "--timeout", "60s", region="west")
    time.sleep(5)
    with contextlib.suppress(OSError):
        try:
            fcntl.flock(table, fcntl.LOCK_EX)
            shown = os.pread(table, 100, 0)
            os.pwrite(table, b"HEAD", 0)
        finally:
            os.close(table)
    saved = c.run("cat", "/table", region="west")
    promise(
        saved.endswith(KEPT) and (shown or KEPT).endswith(KEPT),
        f"under the lock east read {shown}, and after its update of the header the file is {saved}",
    )
