"""Owed (W6, H1): nothing is purged for a write, and a removed file can be restored for the retention period.

Instead, in a quota that has been set below what it holds, moving an empty directory in purges its user's removed files, though the
move adds no bytes and fits as it is.

CONTROL=1 makes that directory in place.
"""

import os
import time

from rig import Cluster, promise

CONTROL, DATA = os.environ.get("CONTROL") == "1", os.urandom(500_000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q", "/empty")
    for path in (paths := [f"/q/result{n}" for n in range(8)]):
        c.run("put", "-", path, data=DATA)
    c.run("quota", "set", "/q", "--bytes", 1_000_000)
    c.run("rm", *paths)
    time.sleep(7)
    c.run("mkdir", "/q/empty") if CONTROL else c.run("mv", "/empty", "/q/empty")
    time.sleep(2)
    c.run("quota", "set", "/q", "--bytes", "none")
    failed = [it.stderr.decode().strip() for it in (c.attempt("restore", path) for path in paths) if it.returncode]
    promise(not failed, f"{len(failed)} of {len(paths)} removed files cannot be restored: {failed[:1]}")
    print("held")
