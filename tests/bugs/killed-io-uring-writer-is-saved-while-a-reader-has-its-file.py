#!/usr/bin/env python3
"""Owed (M2): a killed writer with a direct descriptor of an io_uring leaves no half file.

Instead it does if a reader keeps the file open, since the ring's table does not show whose open it holds.
"""
from rig import *
from ring import killed_after, left_of

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    (path := (mount := c.mount()) / "f").write_text("old")
    with open(path):
        killed_after(lambda files: (files.open(path), files.write(b"new")))
        promise(left_of(c, mount, "f") == b"old", "a killed writer's half replaced the file")
