"""`rejoin --help`: --export copies the files "that were made, moved or changed there after the cut" (F7).

Files that were moved together with their directory are neither copied nor named, and the rejoin undoes the move.
"""

import os
import time

from rig import Cluster, promise

CONTROL, R = bool(os.environ.get("CONTROL")), os.urandom
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    data = R(5000)
    c.run("mkdir", "/staging")
    c.run("put", "-", "/staging/f", data=data)
    c.run("sync", "--contents", region="west")
    c.dev("cut", "east")
    time.sleep(1)
    c.run("mv", "/staging/f" if CONTROL else "/staging", "/published")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.dev("heal")
    c.start(*EAST)
    said = c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west").decode()
    saved = [it.read_bytes() for it in (c.root / "out").rglob("*") if it.is_file()]
    promise(data in saved, f"nothing of /published was exported; rejoin said {said!r}")
