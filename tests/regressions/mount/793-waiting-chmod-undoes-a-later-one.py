#!/usr/bin/env python3
"""Owed: of two calls of `chmod`, one after the other, the second counts.

Instead a mode that lets more users in waits for its writer's save, and then overrides what another mount has set meanwhile.
"""
import contextlib, os
from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there = c.mount() / "f", c.mount() / "f"
    here.write_text("old"), here.chmod(0o640)
    fd = os.open(here, os.O_WRONLY | os.O_TRUNC)
    os.fchmod(fd, 0o644)
    there.chmod(0o600)
    with contextlib.suppress(OSError):
        os.write(fd, b"secret"), os.close(fd)
    mode = c.json("stat", "/f")["mode"]
    promise(mode == "0600", f"the last chmod said 600, and the mode is {mode}")
