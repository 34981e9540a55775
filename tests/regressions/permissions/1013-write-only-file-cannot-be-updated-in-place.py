#!/usr/bin/env python3
"""Owed (D2): a user who may write a file, but not read it, can write at an offset and truncate it, as on a local disk.

Instead: the new version is made of the old one's bytes, which that user cannot read. The write gives EIO, and a truncation EACCES at the close.
"""
from rig import *

UPDATE = """
import os, sys
os.setgroups([]); os.setgid(1002); os.setuid(1002)
fd = os.open(sys.argv[1], os.O_WRONLY)
os.pwrite(fd, b"X", 1), os.ftruncate(fd, 3), os.close(fd)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.root.chmod(0o711)
    file = c.mount() / "file"

    def update(mode):
        file.write_bytes(b"bytes"), file.chmod(mode)
        done = subprocess.run([sys.executable, "-c", UPDATE, file], stderr=subprocess.PIPE, timeout=120)
        return done.stderr.splitlines()[-1:], file.read_bytes()

    given(update(0o666) == ([], b"bXt"), "the user cannot update a file that is open to all")
    errors, left = update(0o622)
    promise((errors, left) == ([], b"bXt"), f"the update gave {errors}, and left {left}")
