"""T4, and `wait-healthy --help`: "Wait until any one node can be stopped".

With a replica set of two it returns at once, and the stop of either node then ends all service.
"""

import os

from rig import Cluster, given, promise

voters = 3 if os.environ.get("CONTROL") else 2
with Cluster("--regions", 1, "--meta-nodes", voters, "--storage-nodes", 3, "--shards", 2, "--disk-size", "64MiB") as c:
    c.run("put", "-", "/file", data=b"saved")
    waited = c.attempt("admin", "wait-healthy", "--timeout", "20s")
    given(waited.returncode == 0 or voters == 2, "a set of three does not become healthy")
    if waited.returncode == 0:
        c.dev("stop", "east-meta-2")
        read = c.attempt("cat", "/file", "--timeout", "15s")
        promise(
            read.stdout == b"saved",
            f"wait-healthy returned 0, and with one node stopped a read exits with {read.returncode}",
        )
