"""Owed (H5, J5): a replaced version gives its room back once its replacement is in all the regions that can still hold it.

Instead, under a policy, a file that counted a retired region among its two kept every version that it ever had.
"""

import os

from rig import Cluster, promise, within

with Cluster("--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10, "--retention", "2s") as c:
    c.run("mkdir", "/archive", "/scratch")
    c.run("policy", "set", "/archive", "--regions", "north"), c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("put", "-", "/scratch/f", data=os.urandom(5000), region="north")
    c.run("admin", "retire-region", "north")
    for path in "/archive/f", "/scratch/f":
        for _ in range(4):
            c.run("put", "--replace", "-", path, data=os.urandom(5000))
    for path in "/archive/f", "/scratch/f":
        # The version that the north wrote may wait for a second region.
        promise(within(30, lambda: len(c.json("history", path)) <= 2), f"{path} has {c.json('history', path)}")
