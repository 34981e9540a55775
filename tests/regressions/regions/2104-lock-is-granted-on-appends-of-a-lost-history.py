"""Owed (L3): a grant shows the newest version. A descriptor that cannot follow is refused the lock.

Instead a descriptor that has read a lost region's appends gets the lock after `admin rejoin`, and goes on showing those, and not the survivors'.
"""

import contextlib
import fcntl
import os
import time

from rig import Cluster, given, promise, within

KEPT = {"shorter": b"w\n", "equal": b"west\n", "longer": b"western\n"}
LOST = b"" if os.environ.get("CONTROL") == "1" else b"east\n"


def append(path, line):
    with open(path, "ab") as file:
        file.write(line)


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    for name in KEPT:
        c.run("put", "-", f"/{name}", data=b"head\n")
    east, west = c.mount("east"), c.mount("west")
    c.run("sync", region="west")
    c.dev("cut", "east")
    for name in KEPT:
        append(east / name, LOST)
    time.sleep(3)
    readers = {name: os.open(east / name, os.O_RDONLY) for name in KEPT}
    given(all(os.pread(it, 100, 0) == b"head\n" + LOST for it in readers.values()), "the old primary did not go on")
    given(
        within(
            60, lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
        ),
        "no promotion",
    )
    for name, line in KEPT.items():
        append(west / name, line)
    c.dev("heal")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    c.run("admin", "wait-healthy", "--timeout", "60s", region="west")
    time.sleep(5)
    shown = {}
    for name, reader in readers.items():
        with contextlib.suppress(OSError):
            fcntl.flock(reader, fcntl.LOCK_SH)
            shown[name] = os.pread(reader, 100, 0)
        os.close(reader)
    promise(
        all(it == b"head\n" + KEPT[name] for name, it in shown.items()), f"under their locks the files show {shown}"
    )
