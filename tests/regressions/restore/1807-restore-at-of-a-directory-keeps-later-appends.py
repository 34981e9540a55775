"""Owed (H1): `restore --at TIME DIR` brings back what the directory held at TIME.

Instead a file came back with all that had been appended to it since.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("mkdir", "/d"), c.run("put", "-", "/d/log", data=b"good"), c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    if not os.environ.get("CONTROL"):
        with open(c.mount() / "d/log", "ab") as log:
            log.write(b" bad")
    c.run("rm", "-r", "/d"), c.run("restore", "--at", then, "/d")
    promise((back := c.run("cat", "/d/log")) == b"good", f"the file came back as {back}")
