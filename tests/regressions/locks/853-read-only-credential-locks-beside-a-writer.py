#!/usr/bin/env python3
"""Owed (L2): an exclusive lock excludes a shared one, between mounts too.

Instead a mount whose credential can only read grants a shared lock beside an exclusive one, with no fault.
"""
import fcntl, struct
from concurrent.futures import ThreadPoolExecutor
from rig import *


def granted(lock, fd, *place):
    with contextlib.suppress(BlockingIOError):
        return lock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB, *place) is None


with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 8) as c:
    c.run("issue", c.dir, "read-only:0:0", c.root / "reader")
    there = c.mount()
    for region in "east", "west":
        here = c.mount(region, "--cluster", c.root / "reader")
        (there / region).write_text("old"), c.run("sync", region=region)
        writer, reader = os.open(there / region, os.O_RDWR), os.open(here / region, os.O_RDONLY)
        fcntl.flock(writer, fcntl.LOCK_EX), fcntl.lockf(writer, fcntl.LOCK_EX, 1, 0)
        promise(not granted(fcntl.flock, reader) and not granted(fcntl.lockf, reader), "a mount that can only read has a shared lock beside an exclusive one")
        in_the_way = fcntl.fcntl(reader, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))
        promise(struct.unpack("hhqqi", in_the_way)[0] == fcntl.F_WRLCK, "F_GETLK does not find the writer")
        promise(granted(fcntl.lockf, reader, 1, 1), "no lock on a byte that is free")
        fcntl.lockf(reader, fcntl.LOCK_UN)
        waiting = ThreadPoolExecutor().submit(fcntl.flock, reader, fcntl.LOCK_SH)
        os.pwrite(writer, b"new", 0), os.close(writer), waiting.result(120)
        promise(os.pread(reader, 9, 0) == b"new", "the reader that has waited gets old bytes")
        os.close(reader)
    c.run("sync", "--contents", region="west"), c.dev("cut", "west")
    promise(granted(fcntl.lockf, os.open(here / "west", os.O_RDONLY), 1, 1 << 30), "no lock for an SQLite query in a cut")
    print("held")
