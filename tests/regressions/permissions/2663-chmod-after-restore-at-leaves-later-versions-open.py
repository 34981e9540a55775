"""Owed (X12; history.md, "Permissions"): closing what its owner has restored closes the old versions too.

Instead, after `restore --at` of an earlier version of a removed file, `chmod 600` leaves the file's later versions open: a
stranger reads them with `--at`. So does `chmod 700` of a directory that was restored, removed and restored with `--at`.

With CONTROL=1 she restores without `--at`.
"""

import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    os.umask(0o022)
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    c.run("issue", c.dir, "user:1002:1002", c.root / "bob")
    alice, bob = ("--cluster", c.root / "alice"), ("--cluster", c.root / "bob")
    c.run("mkdir", "/home"), c.run("chown", "1001:1001", "/home")
    at = lambda time: () if os.environ.get("CONTROL") == "1" else ("--at", time)

    def now():
        c.run("put", "--replace", "-", "/mark")
        return c.json("stat", "/mark")["ctime"]

    c.run(*alice, "mkdir", "/home/d")
    c.run(*alice, "put", "-", "/home/d/f", data=b"secret")
    c.run(*alice, "put", "-", "/home/f", data=b"draft")
    first = now()
    c.run(*alice, "put", "--replace", "-", "/home/f", data=b"secret")
    c.run(*alice, "rm", "-r", "/home/d"), c.run(*alice, "restore", "/home/d")
    second = now()
    readable = lambda: [
        it for it in ("/home/f", "/home/d/f") if c.attempt(*bob, "cat", "--at", second, it).stdout == b"secret"
    ]
    c.run(*alice, "rm", "-r", "/home/f", "/home/d")
    c.run(*alice, "restore", *at(first), "/home/f", "/home/d")
    given(len(readable()) == 2, "he cannot read what is open")
    c.run(*alice, "chmod", "go=", "/home/f", "/home/d")
    promise(not (still := readable()), f"she has closed them, and he still reads {still}")
