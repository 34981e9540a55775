#!/usr/bin/env python3
"""Owed (M2, P1): writers that share a direct descriptor of an io_uring leave no half file if all are killed. The close of any saves it.

Instead the file was saved whenever two processes had used that descriptor, since the mount followed only one.
"""
from rig import *
from ring import killed_after, left_of

def work(files, how):
    files.open(mount / how)
    killed_after(lambda _: (files.write(b"new"), how == "the child closes" and files.close()))
    if how == "the parent closes":
        # The child has moved the ring on.
        files.n, files.done = files.n + 1, files.done + 1
        files.close()

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for how, left in {"nobody closes": b"old", "the child closes": b"new", "the parent closes": b"new"}.items():
        (mount / how).write_text("old")
        killed_after(lambda files: work(files, how))
        promise((found := left_of(c, mount, how)) == left, f"where {how}, the file holds {found}")
