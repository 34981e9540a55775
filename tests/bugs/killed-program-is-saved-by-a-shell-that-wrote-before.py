#!/usr/bin/env python3
"""Owed: `program > f` leaves the last version if the program is killed, whatever the shell wrote to `f` before.

Instead half of the output replaces it, if the earlier draft is still there: the mount takes the opener for a job that has written a part of this output.
"""
import subprocess, sys
from rig import Cluster, promise

# dash opens the file for the program, as Python does. Another descriptor keeps the draft, as a release that is late would.
OPENER = """
import contextlib, os, subprocess, sys
held = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(held, b"old"), os.fsync(held)
with contextlib.suppress(OSError), open(sys.argv[1], "w") as out:
    subprocess.run(["sh", "-c", "echo half; kill -9 $$"], stdout=out)
os.kill(os.getpid(), 9)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    subprocess.run([sys.executable, "-c", OPENER, c.mount() / "f"])
    saved = c.run("cat", "/f")
    promise(saved == b"old", f"the file holds {saved}")
