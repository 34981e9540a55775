#!/usr/bin/env python3
"""Owed (L3): a grant shows the newest version, unless it is an SQLite query's in a cut.

Instead: under a credential that can only read, a mount found a version in the cut, heard from the primary after it that
there was no writer, and granted the lock on that old version.
"""
import fcntl
from concurrent.futures import ThreadPoolExecutor, wait
from rig import *

SQLITES_BYTE = 1, 1 << 30

with Cluster("--regions", 2, "--shards", 1) as c:
    c.run("issue", c.dir, "read-only:0:0", c.root / "reader")
    there, here = c.mount(), c.mount("west", "--cluster", c.root / "reader", "--timeout", "120s")
    (there / "f").write_text("first"), (there / "other").touch(), c.run("sync", region="west")
    fd = os.open(here / "f", os.O_RDONLY)
    (there / "f").write_text("old" * 100_000), c.run("sync", "--contents", region="west")
    c.dev("cut", "west"), (there / "f").write_text("new")
    # This returns once the region knows of the cut, and so grants unasked.
    fcntl.lockf(os.open(here / "other", os.O_RDONLY), fcntl.LOCK_SH, *SQLITES_BYTE)

    # A grant reads the last byte of a version that is longer. That holds it up until the cut is over.
    storage = [node["pid"] for node in c.nodes(role="storage")]
    [os.kill(pid, signal.SIGSTOP) for pid in storage]
    lock = ThreadPoolExecutor().submit(fcntl.lockf, fd, fcntl.LOCK_SH, *SQLITES_BYTE)
    given(not wait([lock], 6).done, "the grant did not wait for storage")
    c.dev("heal")
    given(within(60, lambda: c.attempt("mkdir", "-p", "/d", region="west").returncode == 0), "the cut did not end")
    given(not wait([lock], 3).done, "the grant did not wait for storage")
    [os.kill(pid, signal.SIGCONT) for pid in storage]
    lock.result(120)
    promise(os.pread(fd, 3, 0) == b"new", "a lock that was granted after the cut shows the version from before it")
    print("held")
