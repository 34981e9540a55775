#!/usr/bin/env python3
"""Owed (W7, W4, H1): `quota purge` erases the versions "of your files", and "nothing that another user owns".

Instead: `chown` leaves a file's earlier versions with its former owner. His purge erases them for good, though the file and
its directory are another user's now and he may not even enter there.
"""

import json
import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    for name, who in ("alice", "1001:1001"), ("bob", "1002:1002"):
        c.run("issue", c.dir, f"user:{who}", c.root / name)
    alice = lambda *args, **more: c.attempt("--cluster", c.root / "alice", *args, **more)
    bob = lambda *args, **more: c.attempt("--cluster", c.root / "bob", *args, **more)

    good = os.urandom(5000)
    (
        bob("mkdir", "/project"),
        bob("put", "-", "/project/file", data=good),
        bob("put", "--replace", "-", "/project/file", data=b"bad"),
    )
    c.run("chown", "-R", "1001:1001", "/project"), c.run("chmod", "700", "/project")
    given(bob("ls", "/project").returncode == 1, "he is not shut out")
    given(len(json.loads(alice("history", "--json", "/project/file").stdout)) == 2, "she does not see two versions")

    if not os.environ.get("CONTROL"):
        bob("quota", "purge", "/")

    alice("restore", "/project/file")
    promise(
        alice("cat", "/project/file").stdout == good,
        "a user who is shut out has erased the earlier version of her file",
    )
