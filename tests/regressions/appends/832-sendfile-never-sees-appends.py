#!/usr/bin/env python3
"""Owed (M7): a reader follows appends to its file.

Instead one that uses only `sendfile` never gets them: the kernel asks the mount nothing at the end of the file.
"""
from rig import *

def sent(fd):
    with open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), fd, 0, 1 << 20)
        return os.pread(copy.fileno(), 1 << 20, 0)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there = c.mount(), c.mount()
    for name, whole in ("empty", b""), ("short", b"first"):
        (there / name).write_bytes(whole)
        fd = os.open(here / name, os.O_RDONLY)
        for more in b"x", b"second", os.urandom(10_000):
            with open(there / name, "ab") as file:
                file.write(more)
            whole += more
            promise(within(20, lambda: len(sent(fd)) == len(whole)), f"sendfile gets {len(sent(fd))} of {len(whole)} bytes")
            promise(sent(fd) == whole, "sendfile gets wrong bytes")
