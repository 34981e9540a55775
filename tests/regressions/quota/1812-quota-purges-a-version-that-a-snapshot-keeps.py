"""W4, quotas.md: nothing is purged that a snapshot keeps. "These are not purged, and go on counting: ... what a snapshot keeps".

The version is purged all the same, which frees no room. `restore` and `cat --at` then fail within the retention period.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "/q")
    c.run("quota", "set", "/q", "--bytes", 1_000_000)
    c.run("put", "-", "/q/f", data=b"f" * 800_000)
    c.run("snapshot", "create", "/q", "s")
    c.run("rm", "/q/f")
    put = c.attempt("put", "-", "/q/g", data=b"g" * (100_000 if os.environ.get("CONTROL") else 800_000))
    time.sleep(1)
    quota = c.json("quota", "list")[0]
    done = c.attempt("restore", "/q/f")
    promise(
        done.returncode == 0,
        f"after a put that ended with {put.returncode}, restore says {done.stderr.decode().strip()!r}. The quota: {quota}",
    )
