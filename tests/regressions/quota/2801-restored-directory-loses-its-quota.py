"""Owed (W5, H1): only root removes a quota, and `restore` brings a directory back as it was.

Instead its owner's restore brings it back with no quota.
"""

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    c.run(*alice, "mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 100)
    c.run("rm", "-r", "/q"), c.run(*alice, "restore", "/q")
    promise(within(30, lambda: [it["max_bytes"] for it in c.json("quota", "list")] == [100]), "the quota is gone")
    promise(c.attempt(*alice, "put", "-", "/q/f", data=bytes(101)).returncode == 1, "the quota stops nothing")
