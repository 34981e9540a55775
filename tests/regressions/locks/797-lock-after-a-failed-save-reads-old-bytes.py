#!/usr/bin/env python3
"""The holder of a lock reads what the last holder saved, or gets an error.

Instead a descriptor whose save was refused in a cut is passed over by every later grant, and goes on giving the old version
with the refused bytes in it. An SQLite connection whose commit failed is in that state.
"""
import errno, fcntl, os
from contextlib import suppress
from rig import Cluster, given, promise, within


def succeeds(call, *arguments):
    with suppress(OSError):
        call(*arguments)
        return True


with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 8) as c:
    east, west = c.mount(), c.mount("west")
    (west / "f").write_bytes(b"old")
    fd = os.open(west / "f", os.O_RDWR)
    fcntl.lockf(fd, fcntl.LOCK_EX), os.pwrite(fd, b"O", 0)
    c.dev("cut", "west")
    given(not succeeds(os.fsync, fd), "a save succeeded in a cut")
    succeeds(fcntl.lockf, fd, fcntl.LOCK_UN)
    c.dev("heal")
    with open(east / "f", "r+b") as other:
        fcntl.lockf(other, fcntl.LOCK_EX), other.write(b"new")
    c.run("sync", region="west")
    given(within(30, lambda: succeeds(fcntl.lockf, fd, fcntl.LOCK_EX)), "the lock was not granted after the cut")
    try:
        seen = os.pread(fd, 9, 0)
    except OSError as error:
        seen = errno.errorcode[error.errno]
    promise(seen in (b"new", "ESTALE"), f"the last holder saved b'new', and the next reads {seen}")
    print("ok")
