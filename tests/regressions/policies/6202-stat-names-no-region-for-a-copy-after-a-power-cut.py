"""Owed (J3, J4): `stat` names the regions that hold a file, and agrees with `sync --contents`.

Instead, while the cluster reconciled after a reboot of all voters, it named none for a copy, whose own id is that of no record.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("put", "-", "/f", data=os.urandom(400_000)), c.run("cp", "/f", "/copy"), c.run("sync", "--contents", "/")
    c.dev("down"), c.dev("up")
    until = time.monotonic() + 5
    while time.monotonic() < until:
        for path in "/copy", "/f":
            said = c.attempt("stat", "--json", path)
            promise(said.returncode or b'"regions":[]' not in b"".join(said.stdout.split()), f"no region holds {path}")
    promise(c.json("stat", "/copy")["regions"], "no region holds the copy")
    print("held")
