#!/usr/bin/env python3
"""Owed (P6c): no command hangs. A drain that can no longer end says so.

Instead: whether it can end is judged once. If the machines with room die after that, it waits for ever.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 2) as c:
    c.run("put", "-", "/f", data=os.urandom(100 << 20))
    drain = subprocess.Popen([BINARY, "--timeout", "5s", "admin", "drain", "east-storage-1"], env=c.env())
    try:
        given(
            within(30, lambda: drain.poll() is not None or b"draining" in c.run("status", "--json")), "no drain began"
        )
        if os.environ.get("CONTROL") != "1":
            c.kill("east-storage-2", "east-storage-3", "east-storage-4")
        promise(within(45, lambda: drain.poll() is not None), "the drain still waits, nine times its timeout later")
    finally:
        drain.kill()
