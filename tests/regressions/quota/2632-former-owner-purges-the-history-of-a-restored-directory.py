"""Owed (W7, W4, H1; quotas.md: "`chown` hands a file over with its earlier versions"): a purge takes nothing that another user owns.

Instead a purge loses track of a file whose directory has once been removed and restored. So its former owner, who may not even
enter there, erases the earlier version that `history` listed for its new owner.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("issue", c.dir, "user:1002:1002", c.root / "bob")
    bob, good = ("--cluster", c.root / "bob"), os.urandom(5000)
    c.run(*bob, "mkdir", "/project")
    for data in good, b"bad":
        c.run(*bob, "put", "--replace", "-", "/project/file", data=data)
    if not CONTROL:
        c.run(*bob, "rm", "-r", "/project"), c.run(*bob, "restore", "/project")
    c.run("chown", "-R", "1001:1001", "/project"), c.run("chmod", "700", "/project")
    given(len(c.json("history", "/project/file")) == 2, "the file has not two versions")
    c.run(*bob, "quota", "purge", "/")
    promise(
        len(c.json("history", "/project/file")) == 2,
        "a user who is shut out has erased the earlier version of another's file",
    )
