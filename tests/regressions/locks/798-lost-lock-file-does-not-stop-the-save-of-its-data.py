#!/usr/bin/env python3
"""A lock file covers the data that it stands for, so of increments under it that each close with 0, none is lost.

Instead a holder whose mount was silent for longer than the lease's term overwrites its successor's work. Only saves of the
locked file itself depend on the lease.
"""
import fcntl, signal
from contextlib import suppress
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    (a / "lock").write_text(""), (a / "counter").write_text("0")
    with suppress(OSError), open(a / "lock") as first:
        fcntl.flock(first, fcntl.LOCK_EX)
        count = int((a / "counter").read_text())
        c.mounts[a].send_signal(signal.SIGSTOP)
        with open(b / "lock") as second:
            fcntl.flock(second, fcntl.LOCK_EX)
            (b / "counter").write_text("1")
        c.mounts[a].send_signal(signal.SIGCONT)
        (a / "counter").write_text(str(count + 1))
        promise((b / "counter").read_text() == "2", "two increments were saved under the lock, and the counter is 1")
    print("ok")
