"""Owed (Q2): load alone gets no write refused or left unknown.

Instead, on a machine that is far too busy, a `mv` ends as unknown and a `write` gives `EBUSY`, with no fault. Here all nodes run
for a hundredth of the time. That gets a `mv` refused, and seldom shows those two, which were seen at a load of 580.
CONTROL=1 starves nobody.
"""

import os
import time

from rig import Cluster, promise
from starving import starved

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 4) as c:
    mount, dirs = c.mount(), [f"/d{number}" for number in range(4)]
    c.run("mkdir", *dirs)
    c.run("put", "-", "/d0/file", data=os.urandom(50_000))
    turn, until = 0, time.monotonic() + 40
    with starved([] if os.environ.get("CONTROL") else c.nodes(), stopped_s=0.99, running_s=0.01):
        while time.monotonic() < until:
            old, new = (f"{dirs[it % 4]}/file" for it in (turn, turn + 1))
            moved = c.attempt("mv", old, new)
            promise(moved.returncode == 0, f"`mv` exits with {moved.returncode}: {moved.stderr.decode().strip()}")
            try:
                with open(f"{mount}{new}", "r+b", buffering=0) as file:
                    file.write(b"new")
            except OSError as error:
                promise(False, f"with no fault, an update fails: {error}")
            turn += 1
            time.sleep(0.2)
