"""W4: nothing is purged outside the full quota. The history of a removed directory is, after its parent has been moved out."""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "-p", "/q/p/d")
    c.run("quota", "set", "/q", "--bytes", 1_000_000)
    c.run("put", "-", "/q/p/d/f", data=b"f" * 800_000)
    c.run("rm", "-r", "/q/p/d")
    c.run("mv", "/q/p", "/p")
    c.attempt("put", "-", "/q/g", data=b"g" * (9 if os.environ.get("CONTROL") else 800_000))
    c.attempt("restore", "/p/d")
    promise(c.attempt("cat", "/p/d/f").stdout == b"f" * 800_000, "a write in /q has purged the history of /p/d")
