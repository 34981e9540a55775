"""Owed (P6b): voters that return with empty disks, one at a time and with `wait-healthy` between, cost only time.

Instead, in a cluster that has retired all but its primary, each counts the retired regions again. If none has heard otherwise from a
neighbour before the next is emptied, the only region waits for ever for a lease. CONTROL=1 restarts them with their disks.
"""

import os
import shutil
import time

from rig import Cluster, promise, within

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    writes = lambda: c.attempt("put", "--replace", "-", "/probe", "--timeout", "3s")
    voters = c.nodes(role="meta", region="east")
    names = [it["name"] for it in voters]
    for region in "north", "west":
        c.run("admin", "retire-region", region), time.sleep(2)
    for node in voters:
        c.kill(node["name"])
        if os.environ.get("CONTROL") != "1":
            shutil.rmtree(node["data_dir"])
        c.start(node["name"]), c.run("admin", "wait-healthy")
    # This only saves waiting for the lease that the retired regions have granted.
    c.kill(*names), c.start(*names)
    promise(
        within(20, lambda: writes().returncode == 0),
        f"with all nodes of the only region up: {writes().stderr.decode().strip()}",
    )
    print("held")
