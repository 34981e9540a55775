"""Owed (C5, M27): `put --replace` keeps a file's owner and permissions, and a write goes by the primary's tree from any region.

Instead, under a umask of 027 and in a region that does not show the file yet, it replaces a user's file with one of its own that she
cannot read. The file had been saved before the command began.

With CONTROL=1 the region has caught up.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c:
    c.run("issue", c.dir, "user:1001:2000", c.root / "alice"), c.run("mkdir", "-m", "777", "/data")
    access = lambda path: c.run("ls", "-l", path).split()[:3]
    for path in (f"/data/result-{n}" for n in range(8)):
        c.run("sync", region="west")
        c.run("--cluster", c.root / "alice", "put", "-", path, data=b"first")
        if CONTROL:
            c.run("sync", region="west")
        done = subprocess.run([BINARY, "put", "--replace", "-", path], env=c.env("west"), input=b"second", umask=0o027)
        given(done.returncode == 0, "the put failed")
        read = c.attempt("--cluster", c.root / "alice", "cat", path).stdout
        wanted = [b"-rw-r--r--", b"1001", b"2000"]
        promise((now := access(path)) == wanted, f"{path} had {wanted}, now has {now}, and its owner reads {read}")
