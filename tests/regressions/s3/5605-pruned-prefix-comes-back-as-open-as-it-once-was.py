"""Owed (X12): a right that has been taken is not given back.

Instead, if an S3 prefix is closed, removed and forgotten while Python has a file open in it, the close makes it again as open as it
was at the open, and a stranger reads the file. CONTROL=1 does not remove it.
"""

import contextlib
import os

import fsspec
from rig import Cluster, given, promise, within
from s3_rig import connect, gateway

SHAPE = "--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1, "--retention", "4s"

with Cluster(*SHAPE) as c, gateway(c) as endpoint:
    c.run("issue", c.dir, "user:1001:1001", stranger := c.root / "stranger.toml")
    s3 = connect(endpoint, c.json("s3", "key", "create"))
    c.run("mkdir", "/data")
    s3.put_object(Bucket="data", Key="run/neighbour", Body=b"1")
    file = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")).open("/data/run/result", "wb")
    c.run("chmod", "700", "/data/run")
    if not os.environ.get("CONTROL"):
        c.run("rm", "-r", "/data/run")
    c.run("put", "-", "/other", data=b"x"), c.run("rm", "/other")
    given(within(90, lambda: b"size" not in c.attempt("history", "/other", "--json").stdout), "nothing was pruned")
    with contextlib.suppress(FileNotFoundError):
        file.write(b"secret"), file.close()
    read = c.attempt("--cluster", stranger, "cat", "/data/run/result")
    promise(read.stdout != b"secret", "a stranger reads a file whose directory was closed before it was saved")
