#!/usr/bin/env python3
"""Owed (O6): a node whose disks were given up can be drained and removed, whether it is still away or has just started."""

from rig import Cluster, given, promise, within

AWAY, BACK = "east-storage-1", "east-storage-2"

with Cluster("--regions", 1, "--storage-nodes", 5, "--shards", 4, "--repair-grace", "2s") as c:
    c.run("put", "-", "/f", data=bytes(100_000))
    c.kill(AWAY, BACK)
    is_forgotten = within(120, lambda: not {AWAY, BACK} & {disk["node"] for disk in c.json("admin", "disks")})
    given(is_forgotten, "the disks are not given up")
    c.start(BACK)
    for node in BACK, AWAY:
        done = c.attempt("admin", "drain", node)
        promise(done.returncode == 0, f"{node} cannot be drained: {done.stderr}")
    states = [disk["state"] for disk in c.json("admin", "disks") if disk["node"] == BACK]
    promise(states and "up" not in states, f"the disks of {BACK} are {states}")
    c.kill(BACK)
    for node in BACK, AWAY:
        done = c.attempt("admin", "remove", node)
        promise(done.returncode == 0, f"{node} cannot be removed: {done.stderr}")
    promise(c.run("cat", "/f") == bytes(100_000), "the file has changed")
    promise(c.attempt("admin", "drain", "nobody").returncode == 1, "a node that does not exist was drained")
    print("ok")
