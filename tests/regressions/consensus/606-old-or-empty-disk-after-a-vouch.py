#!/usr/bin/env python3
"""C is away for long, the storage nodes go down and A dies. B and C are vouched for, and save a file. Then C is away,
A is back, and B reboots, first from an image of its whole machine and then with an empty disk.

Owed (P1, P6): one old or empty disk loses nothing. A and B wait for C.
Instead: they relied on having suspended C, and served without the file.
"""

import shutil
import time

from rig import Cluster, given, promise, within

A, B, C = "east-meta-1", "east-meta-2", "east-meta-3"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    storage = [node["name"] for node in c.nodes(role="storage")]
    c.kill(C)
    time.sleep(45)  # It was suspended after 40 s.
    given(within(60, lambda: c.attempt("put", "--replace", "-", "/earlier").returncode == 0), "two take no write")
    c.kill(*storage, A, B)
    c.back_up(B)
    c.start(B, C)

    def saves() -> bool:
        c.attempt("admin", "vouch", B, C)
        return c.attempt("put", "--replace", "--timeout", "5s", "-", "/saved", data=b"saved").returncode == 0

    given(within(120, saves), "the two that were vouched for take no write")
    c.kill(C)
    for disk in ("old", "empty"):
        c.power_off(B)
        if disk == "old":
            c.restore(B)
        else:
            shutil.rmtree(c.nodes(name=B)[0]["data_dir"])
        c.start(*storage, A, B)
        read = c.attempt("cat", "--timeout", "8s", "/saved")
        promise(read.returncode != 1, f"with an {disk} disk a saved file is denied: {read.stderr.decode().strip()}")

    c.start(C)
    is_back = within(120, lambda: c.attempt("cat", "--timeout", "5s", "/saved").stdout == b"saved")
    promise(is_back, "the file is not back with the third voter")
