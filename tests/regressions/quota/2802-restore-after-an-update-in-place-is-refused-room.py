"""Owed (W9): a `restore` in place needs no bytes.

Instead, after an update in place of a file that takes over half of its quota, it says "quota exceeded".
"""

import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    old = os.urandom(1 << 20) * 96
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", len(old) * 3 // 2)
    c.run("put", "-", "/q/db", data=old)
    with open(c.mount() / "q/db", "r+b") as db:
        db.write(b"update")
    given(len(c.json("history", "/q/db")) == 2, "the update has left no version")
    done = c.attempt("restore", "/q/db")
    promise(done.returncode == 0 and c.run("cat", "/q/db") == old, f"restore says: {done.stderr.decode().strip()}")
