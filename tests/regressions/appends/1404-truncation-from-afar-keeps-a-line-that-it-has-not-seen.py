#!/usr/bin/env python3
"""Owed (M5): `job > f 2>&1` drops what was appended before its open, also if its region does not show the file yet."""

import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 4, "--rtt", 400) as c:
    east, west = c.mount("east"), c.mount("west")
    for name in map(str, range(10)):
        done = subprocess.run(["sh", "-c", f"echo old >> {east}/{name}; /bin/echo new > {west}/{name} 2>&1"])
        given(done.returncode == 0, "a write failed")
        found = c.run("cat", f"/{name}")
        promise(found == b"new\n", f"the file has {found!r}")
    print("ok")
