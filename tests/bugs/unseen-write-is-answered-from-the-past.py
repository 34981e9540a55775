#!/usr/bin/env python3
"""P2: `unlink` in the west removes a file that the east has just made, also on a mount that may not look into its callers.

Instead it is told ENOENT. Such a mount cannot tell the lookups of a write from those of a read, which must not wait for the primary.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    east, west = c.mount("east"), c.mount("west", "--no-prefetch")
    (east / "f").touch()
    (west / "f").unlink(missing_ok=True)
    promise(not (east / "f").exists(), "unlink said that there is no such file")
    print("held")
