"""Owed (X12): a restore gives back no right that was taken.

Instead anybody who may write its directory brings back a set-uid program that root has replaced.
"""

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1002:1002", c.root / "bob")
    c.run("mkdir", "/bin"), c.run("chmod", "777", "/bin")
    c.run("put", "-", "/bin/tool", data=b"flawed"), c.run("chmod", "4755", "/bin/tool")
    c.run("put", "-", "/bin/new", data=b"mended"), c.run("mv", "/bin/new", "/bin/tool")
    c.run("--cluster", c.root / "bob", "restore", "/bin/tool")
    promise((mode := c.json("stat", "/bin/tool")["mode"]) == "0755", f"root's old program is back with mode {mode}")
