#!/usr/bin/env python3
"""Owed (X12): "A restore gives back no right to read or write a file that has been taken since."

Instead: only the rights of the user who restores are looked at. When the owner or root undoes a rewrite, the same file
silently gets back its old mode and owner. Those who were shut out read and write it again, and also read by `--at` the later
version, which was closed to them a moment before.
"""

import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    for name, who in ("alice", "1001:1001"), ("bob", "1002:1002"):
        c.run("issue", c.dir, f"user:{who}", c.root / name)
    alice = lambda *args, **more: c.attempt("--cluster", c.root / "alice", *args, **more)
    bob = lambda *args, **more: c.attempt("--cluster", c.root / "bob", *args, **more)

    os.umask(0o022)
    for user, path in (alice, "/hers"), (bob, "/was-his"):
        user("put", "-", path, data=b"first"), user("put", "--replace", "-", path, data=b"second")
        given(bob("cat", path).stdout == b"second", "he cannot read what is open")
    c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    alice("chmod", "600", "/hers")
    c.run("chown", "1001:1001", "/was-his"), c.run("chmod", "600", "/was-his")

    def open_to_bob():
        tries = [("cat", "/hers"), ("cat", "--at", then, "/hers"), ("cat", "/was-his"), ("chmod", "644", "/was-his")]
        return [" ".join(it) for it in tries if bob(*it).returncode == 0]

    given(not open_to_bob(), "they are not closed")

    if not os.environ.get("CONTROL"):
        alice("restore", "/hers"), c.attempt("restore", "/was-his")
    regained = open_to_bob()
    promise(not regained, f"after the restores, the user who was shut out can: {regained}")
