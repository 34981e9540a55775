#!/usr/bin/env python3
"""Owed (D2): the mtime of `/.snapshots` moves when a snapshot comes or goes, as that of any directory does.

Instead: it is always 1970, so a program that goes by it never lists the directory again.
"""

import time

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    directory = c.mount() / ".snapshots"
    c.run("mkdir", "/d")
    for words in ["create", "/d", "first"], ["create", "/d", "second"], ["delete", "first"]:
        before = directory.stat().st_mtime_ns
        c.run("snapshot", *words)
        promise(within(30, lambda old=before: directory.stat().st_mtime_ns > old), f"{words} did not move the mtime")
        promise(abs(directory.stat().st_mtime - time.time()) < 120, "the mtime is not of today")
    time.sleep(2)
    settled = directory.stat().st_mtime_ns
    time.sleep(2)
    promise(directory.stat().st_mtime_ns == settled, "the mtime moves by itself")
