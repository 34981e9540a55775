#!/usr/bin/env python3
"""Owed (D2): the same as in write-only-file-cannot-be-updated-in-place.py, on a mount with that user's own credential.

Instead the write gives EIO. The new version is made of the old one's bytes, and those must not reach that machine (X5).
"""
from rig import *

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("issue", c.dir, "user:1002:1002", c.root / "user.toml")
    owners, users = c.mount() / "file", c.mount("east", "--cluster", c.root / "user.toml") / "file"
    owners.write_bytes(b"bytes"), owners.chmod(0o622)
    fd = os.open(users, os.O_WRONLY)
    with contextlib.suppress(OSError):
        os.pwrite(fd, b"X", 1), os.close(fd)
    promise(owners.read_bytes() == b"bXtes", "the update failed")
    print("held")
