#!/usr/bin/env python3
"""Owed (M7): a reader follows appends to its file within a second.

Instead one that uses only `sendfile` gets them late if the file has not grown for long, since the mount then seldom looks.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    here, there = c.mount(), c.mount()
    names, copy = [str(n) for n in range(3)], os.memfd_create("copy")
    for name in names:
        (there / name).write_bytes(b"1")
    fds = [os.open(here / name, os.O_RDONLY) for name in names]
    time.sleep(45)
    # Each append but the first comes just after a look, since the files were opened together.
    for name, fd in zip(names, fds):
        with open(there / name, "ab") as file:
            file.write(b"2")
        promise(within(1.5, lambda: os.sendfile(copy, fd, 1, 1)), "sendfile says that the file has ended, over a second after an append")
    print("ok")
