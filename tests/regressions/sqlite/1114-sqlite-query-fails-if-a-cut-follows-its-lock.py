#!/usr/bin/env python3
"""Owed (P5a): reads go on in a region that is cut off, whenever the cut begins.

SQLite takes a shared lock, and then asks with `F_GETLK` whether anyone is writing, if there is a journal. If the cut began between
the two, that call failed, and SQLite gave "disk I/O error". No query can be stopped there, so this makes SQLite's calls.
"""
import fcntl, struct
from rig import *

RESERVED, SHARED, SHARED_BYTES = 2**30 + 1, 2**30 + 2, 510


def ask(fd):
    try:
        return struct.unpack("hhqqi", fcntl.fcntl(fd, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, RESERVED, 1, 0)))[0]
    except OSError as error:
        return error


with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1) as c:
    for name in "ro", "rw", "other":
        c.run("put", "-", f"/{name}", data=bytes(512))
    c.run("sync", region="west")
    west = c.mount("west", "--timeout", "3s")
    readers, other = [os.open(west / "ro", os.O_RDONLY), os.open(west / "rw", os.O_RDWR)], os.open(west / "other", os.O_RDWR)
    for fd in readers:
        fcntl.lockf(fd, fcntl.LOCK_SH, SHARED_BYTES, SHARED)
    fcntl.lockf(other, fcntl.LOCK_SH, 1)
    c.dev("cut", "west")
    for fd in readers:
        promise((answer := ask(fd)) == fcntl.F_UNLCK, f"a reader's F_GETLK gave {answer}")
    promise(isinstance(ask(other), OSError), "one who may write was told that nobody has a lock")
    c.dev("heal")
    print("held")
