#!/usr/bin/env python3
"""Owed: after chmod 600, another user cannot read the file.

Instead: he reads it with --at, and a time before the chmod, for as long as the retention period.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, credential = c.mount(), c.root / "bob.toml"
    c.run("issue", c.dir, "user:1002:1002", credential)
    (mount / "f").write_bytes(b"secret"), (mount / "f").chmod(0o644), c.run("mkdir", "/later")
    then = c.json("stat", "/later")["ctime"]
    def reads(*flags):
        return c.attempt("--cluster", credential, "cat", *flags, "/f").stdout == b"secret"
    given(within(10, lambda: reads("--at", then)), "he cannot read it while it is open to all")
    (mount / "f").chmod(0o600)
    promise(not reads(), "he reads it in the present")
    promise(not reads("--at", then), "he reads a file of mode 600, as it was before the chmod")
