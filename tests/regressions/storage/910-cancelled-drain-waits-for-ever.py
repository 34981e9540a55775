#!/usr/bin/env python3
"""`admin drain` waits for ever, with "volumes are left to move", once the drain has been cancelled from another terminal.

Owed: it ends, and does not say that the node can be switched off.
"""
import subprocess
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8, "--repair-grace", "15m") as c:
    # Nothing can be moved off a node that is down, until it is given up.
    c.kill("east-storage-1")
    drain = subprocess.Popen([BINARY, "admin", "drain", "east-storage-1"], env=c.env(), stderr=subprocess.PIPE)
    try:
        said = drain.stderr.readline()
        given(b"left to move" in said, f"the drain did not begin: {said}")
        c.run("admin", "drain", "--cancel", "east-storage-1")
        promise(within(30, lambda: drain.poll() is not None), "it is still waiting")
        promise(drain.returncode != 0, "it said that the node can be switched off")
    finally:
        drain.kill()
