"""Owed (O6, P6d): `admin drain` says that a node "can be switched off" only once its blocks are elsewhere.

Instead, a drain that is still waiting when its node's region is given up says so at once, and exits with 0, though nothing was moved and
`lost-files` names a file that only that region has. CONTROL=1 leaves out the promotion, and the drain goes on waiting.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

EAST = [f"east-meta-{n}" for n in (1, 2, 3)] + [f"east-storage-{n}" for n in (1, 2, 3, 4)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3, 4)]

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 4, "--rtt", 10, "--repair-grace", "15m") as c:
    c.kill(*WEST_STORAGE)
    for n in range(8):
        c.run("put", "-", f"/file-{n}", data=os.urandom(3_000_000))
    c.run("sync", region="west")
    pids = [it["pid"] for it in c.nodes() if it["name"] in EAST]
    words = [BINARY, "admin", "drain", "east-storage-1", "--timeout", "10m"]
    drain = subprocess.Popen(words, env=c.env("west"), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        first = drain.stderr.readline()
        for pid in pids:
            os.kill(pid, 9)
        given(b"left to move" in first, f"the drain did not begin: {first}")
        if os.environ.get("CONTROL") != "1":
            c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
        within(20, lambda: drain.poll() is not None)
    finally:
        drain.kill()
    out, err = drain.communicate()
    promise(drain.returncode != 0, f"all of east died at {first + err}, and the drain exits with 0: {out}")
