"""E3: `admin replace` exits with 0 only if the old node has gone. Instead it does so for a name that no node has ever had."""

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    done = c.attempt("admin", "replace", "east-mtea-1", "east-meta-2")
    promise(done.returncode == 1, f"it exits with {done.returncode}: {done.stdout}")
