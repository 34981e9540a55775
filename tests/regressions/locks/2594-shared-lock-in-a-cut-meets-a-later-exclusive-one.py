#!/usr/bin/env python3
"""Owed (L2): an exclusive lock excludes a shared one on any mount.

Instead a region that was cut off granted shared locks, though it cannot know of an exclusive lock that the primary has granted since.
A call that must not wait is now told that there are no locks, and any other waits.
"""

import errno
import fcntl
import os
import struct
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, given, promise, within


def outcome(call: Callable[..., object], *arguments: object) -> int:
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    return 0


with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    east, west = c.mount("east"), c.mount("west")
    c.run("put", "-", "/lock", data=b"old")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    holder, reader = os.open(east / "lock", os.O_RDWR), os.open(west / "lock", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX), fcntl.lockf(holder, fcntl.LOCK_EX)

    def tries() -> list[int]:
        answers = [outcome(lock, reader, fcntl.LOCK_SH | fcntl.LOCK_NB) for lock in (fcntl.flock, fcntl.lockf)]
        promise(all(answers), "the west has a shared lock beside the east's exclusive one")
        return answers

    promise(within(60, lambda: tries() == [errno.ENOSYS, errno.EOPNOTSUPP]), "the west is never told of no locks")
    question = struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0)
    promise(outcome(fcntl.fcntl, reader, fcntl.F_GETLK, question) == errno.EAGAIN, "F_GETLK claims to know")

    waiting = ThreadPoolExecutor().submit(fcntl.flock, reader, fcntl.LOCK_SH)
    promise(not wait([waiting], 2).done, "a blocking call did not wait")
    os.pwrite(holder, b"new", 0), os.close(holder), c.dev("heal")
    given(wait([waiting], 120).done, "the lock was not granted after the cut")
    promise(not waiting.exception() and os.pread(reader, 9, 0) == b"new", "the grant shows the old version")
    print("held")
