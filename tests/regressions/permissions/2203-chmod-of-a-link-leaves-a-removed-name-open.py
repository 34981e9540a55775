"""Owed (X12): to read its past, a user must still be able to read the file wherever it has moved.

Instead, after a move by `link` and `unlink`, closing the file left its old name open to `--at` and to `restore`.
"""

import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    os.umask(0o022)
    c.run("issue", c.dir, "user:1002:1002", c.root / "bob")
    bob = "--cluster", c.root / "bob"
    (shared := c.mount() / "shared").mkdir()
    shared.chmod(0o777)
    c.run("put", "-", "/shared/old", data=b"secret"), c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    if os.environ.get("CONTROL"):
        os.rename(shared / "old", shared / "new")
    else:
        os.link(shared / "old", shared / "new"), os.unlink(shared / "old")
    given(c.attempt(*bob, "cat", "--at", then, "/shared/old").stdout == b"secret", "he cannot read what is open")
    c.run("chmod", "600", "/shared/new")
    promise(not c.attempt(*bob, "cat", "--at", then, "/shared/old").stdout, "he reads it by its old name")
    c.attempt(*bob, "restore", "/shared/old")
    promise(not c.attempt(*bob, "cat", "/shared/old").stdout, "he has restored it with its old mode")
