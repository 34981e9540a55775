#!/usr/bin/env python3
"""A limit: while a region's disks are over 85% full, a walk that outlasts the retention period loses its instant.

`get -r` then fails and says why. If it exits with 0, the copy is whole.
"""

import os
import signal
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

SHAPE = "--regions 1 --meta-nodes 1 --storage-nodes 3 --shards 2 --disk-size 64MiB --retention 2s"

with Cluster(*SHAPE.split()) as c:

    def fullness():
        (region,) = c.json("df")
        return region["used_bytes"] / region["capacity_bytes"]

    for number in range(3000):
        (c.root / f"tree/{number}").mkdir(parents=True), (c.root / f"tree/{number}/f").touch()
    c.run("put", "-r", c.root / "tree", "/tree")
    for number in range(56):
        c.attempt("put", "-", f"/{number}", data=os.urandom(1 << 20))
    given(within(30, lambda: fullness() > 0.85), "the disks did not fill")

    walk = subprocess.Popen([BINARY, "get", "-r", "/tree", c.root / "copy"], env=c.env(), stderr=subprocess.PIPE)
    while walk.poll() is None and not (c.root / "copy").exists():
        time.sleep(0.001)
    try:
        # It runs for just long enough to name its instant.
        for _ in range(40):
            walk.send_signal(signal.SIGCONT), time.sleep(0.005), walk.send_signal(signal.SIGSTOP), time.sleep(0.05)
        c.run("rm", "-r", "/tree")
        time.sleep(15)
    finally:
        walk.send_signal(signal.SIGCONT)
    said = walk.communicate()[1].decode().strip()
    if walk.returncode:
        promise(walk.returncode == 1 and "retention" in said, f"get -r exited with {walk.returncode}: {said[-200:]}")
    else:
        promise(len(list((c.root / "copy").glob("*/f"))) == 3000, "get -r left files out")
