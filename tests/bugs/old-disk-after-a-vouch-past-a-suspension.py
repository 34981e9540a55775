#!/usr/bin/env python3
"""C is suspended and A dies. B and C are vouched for, and save a file. Then C is away, A is back, and B reboots with a disk from before.

Owed (P1, P6): one old disk loses nothing. A and B wait for C, since the storage nodes know that the suspension was overridden.
Instead: they relied on the suspension, and served without the file.
"""
import os, shutil, time
from rig import *

A, B, C = "east-meta-1", "east-meta-2", "east-meta-3"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 1) as c:
    cluster, disk = c.json("status")["cluster"], c.nodes(name=B)[0]["data_dir"]
    c.kill(C)
    time.sleep(45)  # It is suspended after 40 s, which no command shows. If it were not yet, this would hold all the same.
    given(within(60, lambda: c.attempt("put", "--replace", "-", "/earlier").returncode == 0), "two voters take no write")
    c.kill(A, B)
    shutil.copytree(disk, c.root / "backup")
    c.start(B, C)

    def saves():
        c.attempt("admin", "vouch", B, C)
        return c.attempt("put", "--replace", "--timeout", "5s", "-", "/saved", data=b"saved").returncode == 0

    given(within(120, saves), "the two that were vouched for take no write")
    c.kill(B, C)
    os.remove(f"/dev/shm/tidewater-{cluster}-2.mark")  # This is all that a reboot does to a node.
    shutil.rmtree(disk)
    shutil.copytree(c.root / "backup", disk)
    c.start(A, B)
    read = c.attempt("cat", "--timeout", "8s", "/saved")
    promise(read.returncode != 1, f"a saved file is denied: {read.stderr.decode().strip()}")

    c.start(C)

    def reads():
        c.attempt("admin", "vouch", C)  # in case it went before it had heard of its reinstatement
        return c.attempt("cat", "--timeout", "5s", "/saved").stdout == b"saved"

    promise(within(120, reads), "the file is not back with the third voter")
