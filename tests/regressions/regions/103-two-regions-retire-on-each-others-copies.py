#!/usr/bin/env python3
"""Two regions are retired at once, and each is let go because the other has a sound copy of a file.

Owed (docs/running/operations.md): retiring "is refused if it has the only copy of a file". East's copies have rotted, so one of the two must stay.
"""
import os, signal, subprocess
from rig import *

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 8, "--scrub-period", "14d") as c:
    data = os.urandom(1_000_000)
    c.run("put", "-", "/f", data=data, region="west")
    for region in ("east", "north"):
        c.run("sync", "--contents", region=region)
    blocks = list(c.dir.glob("data/east-storage-*/disk-1/blocks/*/*"))
    given(len(blocks) == 3, "east has not three copies")
    for block in blocks:
        with open(block, "r+b") as file:
            file.seek(len(data) - 10)
            file.write(b"rotten")

    pids, retirements = {region: [node["pid"] for node in c.nodes(region=region)] for region in ("west", "north")}, {}
    for region in pids:
        retirements[region] = subprocess.Popen([BINARY, "admin", "retire-region", region], env=c.env(), stderr=subprocess.PIPE)
        # It first speaks when it has changed the map, which the two cannot do at the same moment.
        retirements[region].stderr.readline()
    for region, retirement in retirements.items():
        retirement.communicate()
        for pid in pids[region] if retirement.returncode == 0 else []:
            os.kill(pid, signal.SIGKILL)
    promise(within(60, lambda: c.attempt("cat", "/f").stdout == data), "the regions that had the file were retired without a warning")
