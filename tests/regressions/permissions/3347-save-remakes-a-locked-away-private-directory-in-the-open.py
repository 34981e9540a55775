"""Owed (X2, E3, Y11): a file that was begun in a private directory is not saved in an open one that its writer never saw.

Instead, if that directory is moved to where its writer cannot reach it, and a prefix had been pruned at its path just before, the
close makes that prefix again, with mode 755. A stranger reads the file.

With CONTROL=1 the directory is moved to where its writer can reach it.
"""

import contextlib
import os

import fsspec
from rig import Cluster, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3 = connect(endpoint, c.json("s3", "key", "create", "--user", "1001:2000"))
    c.run("issue", c.dir, "user:1001:2000", c.root / "alice"), c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    c.run("mkdir", "-m", "777", "/data"), c.run("mkdir", "-m", "755" if CONTROL else "700", "/archive")
    s3.put_object(Bucket="data", Key="run/old"), s3.delete_object(Bucket="data", Key="run/old")
    fs = fsspec.filesystem("tidewater", cluster=str(c.root / "alice"))
    fs.mkdir("/data/run", mode=0o700)
    with contextlib.suppress(FileNotFoundError, PermissionError), fs.open("/data/run/result", "wb") as file:
        file.write(b"private")
        c.run("mv", "/data/run", "/archive/run")
    read = c.attempt("--cluster", c.root / "eve", "cat", "/data/run/result").stdout
    promise(not read, f"a stranger reads {read}")
