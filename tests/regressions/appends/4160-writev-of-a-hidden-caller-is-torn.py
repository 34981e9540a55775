"""Owed (M5, D2): the bytes of one `writev` with `O_APPEND` stay together.

Instead, if the mount may not trace the caller, a synchronous one is saved piece by piece, and another mount's line can
land in between.
"""

import subprocess
import sys

from rig import Cluster, promise, within

WRITER = """
import os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
while True:
    os.writev(log, [b"x"] * 1000)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    (log := c.untraced_mount("east") / "log").touch()
    writer = subprocess.Popen([sys.executable, "-c", WRITER, log])
    try:
        promise(not within(20, lambda: c.json("stat", "/log")["size"] % 1000), "a part of a record was saved")
    finally:
        writer.kill(), writer.wait()
