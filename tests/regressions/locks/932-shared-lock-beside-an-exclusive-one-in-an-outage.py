#!/usr/bin/env python3
"""Owed (L2): an exclusive lock excludes a shared one, between mounts too.

Instead: while the primary's metadata nodes restart, another region grants a shared lock beside an exclusive one that it has long known of,
through a descriptor that can write too. The exclusive lock's holder is alive, and keeps its lock.
"""
import fcntl, os
from rig import Cluster, given, promise, within


def granted(fd, how):
    try:
        fcntl.flock(fd, how | fcntl.LOCK_NB)
        return True
    except OSError:
        return False


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    east, west, voters = c.mount("east"), c.mount("west"), [node["name"] for node in c.nodes(region="east", role="meta")]
    (east / "f").write_text("x")
    given(granted(os.open(east / "f", os.O_RDWR), fcntl.LOCK_EX), "no exclusive lock")
    c.run("sync", region="west")
    rival = os.open(west / "f", os.O_RDWR)
    given(not granted(rival, fcntl.LOCK_SH), "the lock does not even exclude with no fault")
    c.kill(*voters)
    given(within(30, lambda: c.attempt("mkdir", "--timeout", "2s", "/d", region="west").returncode == 69), "the outage did not begin")
    promise(not granted(rival, fcntl.LOCK_SH), "the west has a shared lock beside the east's exclusive one")
    print("held")
