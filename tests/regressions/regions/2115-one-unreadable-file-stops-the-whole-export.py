"""F7: `admin rejoin --export` copies out what the lost region alone acknowledged.

If the bytes of one changed file are gone for good, it stops there on every run, and the sound files after it are never copied out.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL, R = bool(os.environ.get("CONTROL")), os.urandom
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    c.kill(*EAST[3:])
    c.run("put", "-", "/a", data=R(5000), region="west")
    c.dev("cut", "east")
    c.start(*EAST[3:])
    time.sleep(1)
    data = R(5000)
    if not CONTROL:
        c.run("chmod", "600", "/a")
    c.run("put", "-", "/z", data=data)
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.kill(*WEST_DISKS)  # the only bytes of /a
    c.dev("heal")
    c.start(*EAST)
    given(c.run("cat", "/z") == data, "east cannot read /z")
    done = c.attempt("admin", "rejoin", "east", "--export", c.root / "out", "--timeout", "8s", region="west")
    promise((c.root / "out/z").exists(), f"/z can be read, but was not exported: {done.stderr!r}")
