"""Owed (H1, H7): whoever could remove a file can put it back by `restore --at`, and can run that again.

Instead, if she may not read it, she is told "permission denied" once the file has been restored before: the client no longer
sees that the versions have the same bytes.

With CONTROL=1 she may read the file.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    c.run("mkdir", "/inbox"), c.run("chown", "1001:1001", "/inbox")
    c.run("put", "-", "/inbox/f", data=b"text"), c.run("chmod", "644" if CONTROL else "600", "/inbox/f")
    c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    for turn, removes in ("first", True), ("repeated", False), ("second", True):
        if removes:
            c.run(*alice, "rm", "/inbox/f")
        done = c.attempt(*alice, "restore", "--at", then, "/inbox/f")
        promise(done.returncode == 0, f"the {turn} restore says: {done.stderr.decode()}")
