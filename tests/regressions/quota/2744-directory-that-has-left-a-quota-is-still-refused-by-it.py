#!/usr/bin/env python3
"""Owed (W2, E3): only a write that does not fit is refused.

Instead, for up to ten seconds after their directory was moved out of a quota, two open files are still judged by it.

CONTROL=1: only one file is open.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "-p", "/team/job"), c.run("quota", "set", "/team", "--bytes", 100_000)
    mount = c.mount()
    names = ["result"] if os.environ.get("CONTROL") == "1" else ["result", "index"]
    files = [os.open(mount / "team/job" / name, os.O_WRONLY | os.O_CREAT) for name in names]
    for file in files:
        os.write(file, b"x")
    os.rename(mount / "team/job", mount / "job")
    time.sleep(3)
    try:
        os.write(files[0], bytes(200_000)), os.close(files[0])
    except OSError as error:
        promise(False, f"3 s after the move, a write under no quota got {error}")
    print("held")
