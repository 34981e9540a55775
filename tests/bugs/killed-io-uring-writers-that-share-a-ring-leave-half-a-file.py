#!/usr/bin/env python3
"""Owed (M2): killed writers with a direct descriptor of an io_uring leave no half file.

Instead they do if two processes have used that descriptor, since the mount follows only one.
"""
from rig import *
from ring import killed_after, left_of

def work(files):
    files.open(mount / "f")
    killed_after(lambda _: files.write(b"new"))

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    ((mount := c.mount()) / "f").write_text("old")
    killed_after(work)
    promise(left_of(c, mount, "f") == b"old", "a killed writer's half replaced the file")
