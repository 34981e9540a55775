#!/usr/bin/env python3
"""Owed (P6b, O4): with default settings a majority serves with no operator, also after a reboot.

Instead: with one of three voters dead, another's reboot makes the set wait for the dead one or for `admin vouch`.
"""

import os
import time

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("put", "-", "/f", data=b"saved")
    c.kill("east-meta-1")
    time.sleep(60)
    (c.kill if os.environ.get("CONTROL") == "1" else c.power_off)("east-meta-2")
    c.start("east-meta-2")
    promise(
        within(30, lambda: c.attempt("cat", "--timeout", "5s", "/f").stdout == b"saved"),
        "two sound voters of three serve no read",
    )
