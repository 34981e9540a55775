#!/usr/bin/env python3
"""Owed (P6): voters that all come back from images of whole machines say "retry", if a storage node knows of later writes.

Instead: in a cluster of one region they serve the old tree.
"""

import time

from rig import Cluster, promise

VOTERS = [f"east-meta-{number}" for number in (1, 2, 3)]

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.power_off(*VOTERS)
    for name in VOTERS:
        c.back_up(name)
    c.start(*VOTERS)
    c.run("put", "-", "/saved", data=bytes(100_000))
    time.sleep(10)  # Storage nodes hear of the reboot's term jump in the background.
    c.power_off(*VOTERS)
    for name in VOTERS:
        c.restore(name)
    c.start(*VOTERS)
    done = c.attempt("stat", "/saved", "--timeout", "10s")
    promise(done.returncode == 75, f"stat exited with {done.returncode}: {done.stderr.decode()}")
