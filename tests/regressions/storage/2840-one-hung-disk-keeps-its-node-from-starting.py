"""Owed (P6b; operations.md "A dead disk"): one bad disk does not keep the node's others from serving.

Instead a node does not start while one of its disks hangs. A FIFO in the place of a segment stands for that. CONTROL=1 has none.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

NODE = "east-storage-1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--repair-grace", "1h") as c:
    up = lambda: sum(disk["state"] == "up" for disk in c.json("admin", "disks"))
    c.run("admin", "add-disk", NODE, f"../data/{NODE}/disk-2:1GiB")
    c.kill(NODE), c.start(NODE)
    given(within(60, lambda: up() == 4), "the second disk is not in service")
    c.kill(NODE)
    given(within(60, lambda: up() == 2), "the node is not missed")
    if os.environ.get("CONTROL") != "1":
        os.mkfifo(c.dir / f"data/{NODE}/disk-2/packs/99.v5")
    starting = subprocess.Popen([BINARY, "dev", "start", c.dir, NODE], stderr=subprocess.DEVNULL)
    serves = within(60, lambda: up() >= 3)
    starting.kill()
    promise(serves, "the node's sound disk does not serve a minute after its start")
