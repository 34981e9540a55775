#!/usr/bin/env python3
"""Owed (M2): a killed writer never leaves half of a private file under the name.

Instead: it does after the unlock of another file.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

BEGINS = "import fcntl, os"
WRITERS = {
    "an unlock": """
fd, lock = os.open('f', os.O_WRONLY | os.O_TRUNC), os.open('lock', os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX), os.write(fd, b'new'), fcntl.flock(lock, fcntl.LOCK_UN), os.write(fd, b'er')""",
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount, halves = c.mount(), []
    for how, steps in WRITERS.items():
        (mount / how).mkdir(), (mount / how / "f").write_text("old")
        writer = subprocess.run([sys.executable, "-c", f"{BEGINS}{steps}\nos.kill(os.getpid(), 9)"], cwd=mount / how)
        given(writer.returncode == -9, f"the writer with {how} failed")
        if within(3, lambda: c.run("cat", f"/{how}/f") != b"old"):
            given(c.run("cat", f"/{how}/f") == b"new", f"{how} left bytes that were never saved")
            halves.append(how)
    promise(not halves, f"a killed writer's bytes were saved by {halves}")
