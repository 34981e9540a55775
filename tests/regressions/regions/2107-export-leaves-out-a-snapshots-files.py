"""F7: `admin rejoin --export` first copies out what the lost region alone acknowledged. N2: a snapshot keeps its files.

A file that was saved after the cut, and that only a snapshot keeps, is not exported. The rejoin then destroys it without a word.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL, R = bool(os.environ.get("CONTROL")), os.urandom
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("sync", "--contents", region="west")
    c.dev("cut", "east")
    time.sleep(1)
    data = R(5000)
    c.run("mkdir", "/run")
    c.run("put", "-", "/run/f", data=data)
    c.run("snapshot", "create", "/run", "kept")
    if not CONTROL:
        c.run("put", "--replace", "-", "/run/f", data=R(5000))
    given(c.run("cat", "/.snapshots/kept/f") == data, "the snapshot lacks the file")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.dev("heal")
    c.start(*EAST)
    said = c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west").decode()
    saved = [it.read_bytes() for it in (c.root / "out").rglob("*") if it.is_file()]
    after = c.attempt("cat", "/.snapshots/kept/f")
    promise(
        data in saved or after.stdout == data,
        f"the snapshot's file is neither exported nor in the cluster: {after.stderr!r}; rejoin said {said!r}",
    )
