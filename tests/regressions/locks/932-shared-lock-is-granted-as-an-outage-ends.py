#!/usr/bin/env python3
"""Owed (L2): an exclusive lock excludes a shared one, except a reader's in a cut.

Instead: a mount in the primary gave up asking for the shared lock during an outage, and then waited to learn the newest version.
When the primary was back and had told it that, it granted the lock beside an exclusive one.
"""
import fcntl, os
from concurrent.futures import ThreadPoolExecutor, wait
from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    here, there = c.mount("east", "--timeout", "8s"), c.mount()
    (there / "f").write_text("x")
    holder, rival = os.open(there / "f", os.O_RDWR), os.open(here / "f", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    down = [node["name"] for node in c.nodes(role="meta")][1:]
    c.kill(*down)
    lock = ThreadPoolExecutor().submit(fcntl.flock, rival, fcntl.LOCK_SH)
    # The request for the lease has timed out by then. No term runs while the primary is down.
    wait([lock], 9)
    c.start(*down)
    given(within(60, lambda: c.attempt("mkdir", "-p", "/d").returncode == 0), "the outage did not end")
    wait([lock], 3)
    promise(not lock.done(), f"beside the exclusive lock, the wait for a shared one ended with {lock.done() and lock.exception()!r}")
    os.close(holder)
    promise(not lock.exception(120), "the lock was not granted once it was free")
    print("held")
