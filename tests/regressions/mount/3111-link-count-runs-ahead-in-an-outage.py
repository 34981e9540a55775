#!/usr/bin/env python3
"""Owed (P7, V2): another region shows each operation wholly or not at all, and `st_nlink` counts the names.

Instead, while an outage of one replica set keeps the region's tide mark behind a removal, a shard that has made over
1,024 changes to links since gives a later count than the region's names show. CONTROL=1: it makes no more changes.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 2, "--replicas", 1, "--storage-nodes", 0, "--shards", 4) as c:
    east, west, directories = c.mount(), c.mount("west"), [f"d{n}" for n in range(16)]
    for it in directories:
        c.run("mkdir", f"/{it}"), c.run("put", "-", f"/{it}/f", data=b"x"), c.run("ln", f"/{it}/f", f"/{it}/g")
    c.run("sync", region="west")
    c.kill("east-meta-2")
    with ThreadPoolExecutor(16) as pool:
        outcomes = pool.map(lambda it: c.attempt("rm", "--timeout", "5s", f"/{it}/g").returncode, directories)
    changed = [west / it for it, code in zip(directories, outcomes, strict=True) if code == 0]
    given(changed, "no name could be removed")
    if not os.environ.get("CONTROL"):
        here = east / changed[0].name
        os.link(here / "f", here / "h")
        for _ in range(520):
            os.link(here / "f", here / "i"), os.unlink(here / "i")
        os.unlink(here / "h")
    is_ahead = lambda it: (it / "f").stat().st_nlink != len(os.listdir(it))
    promise(not within(3, lambda: any(map(is_ahead, changed))), "st_nlink is not the number of the file's names")
