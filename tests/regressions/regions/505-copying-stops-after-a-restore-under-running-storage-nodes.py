#!/usr/bin/env python3
"""Like 505-copying-stops-after-the-primary-is-restored.py, but no storage node is restarted.

Owed ("A diverged region"): the writes that the backup lacks are given up, and the cluster goes on. `wait-healthy` returns and `status` says OK.
Instead: the disks still enforce the later epochs, and the restored registry never learns of them. Writers and couriers are refused with
`StaleEpoch` for good. Here one west node had been drained and put back, so most new files never reach west. Any repair does the same.
With two of east's nodes drained instead, every write of over 1 KiB is refused.
"""
import os, shutil, time
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 8) as c:
    names = lambda region, role: [node["name"] for node in c.nodes(region=region, role=role)]
    east, west, data = names("east", "meta"), names("west", "meta"), c.dir / "data"
    for node in east:
        c.dev("stop", node)
        shutil.copytree(data / node, c.root / node)
    c.dev("up")
    c.run("admin", "drain", "west-storage-1")
    c.run("admin", "drain", "west-storage-1", "--cancel")
    time.sleep(10)

    c.kill(*east)
    for node in east:
        shutil.rmtree(data / node)
        shutil.move(c.root / node, data / node)
    c.start(*east)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *east).returncode == 0), "cannot vouch")
    c.kill(*west)
    for node in west:
        shutil.rmtree(data / node)
    c.start(*west)
    c.run("admin", "wait-healthy", "--timeout", "60s")

    for n in range(20):
        c.run("put", "-", f"/f{n}", data=os.urandom(5000))
    synced = c.attempt("sync", "--contents", "--timeout", "40s", region="west").returncode
    backlog = c.json("status")["regions"][1]["backlog_bytes"]
    promise(synced == 0, f"{backlog // 5000} of 20 new files never reach west, and status says: {c.run('status').decode().splitlines()[0]}")
