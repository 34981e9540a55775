#!/usr/bin/env python3
"""Owed (X2): a user who may only read a FIFO cannot write to it.

Instead they could open it again to write, by way of /proc/self/fd. So their first open is refused.
"""
import os
from rig import *

def is_written(fifo, mode):
    os.mkfifo(fifo), os.chmod(fifo, mode)
    if (pid := os.fork()) == 0:
        try:
            os.setgroups([]), os.setgid(1002), os.setuid(1002)
            fd = os.open(fifo, os.O_RDONLY | os.O_NONBLOCK)
            os.write(os.open(f"/proc/self/fd/{fd}", os.O_WRONLY), b"forged")
            os._exit(0)
        except OSError:
            os._exit(1)
    return os.waitpid(pid, 0)[1] == 0

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.root.chmod(0o755)
    mount = c.mount()
    given(not is_written(c.root / "fifo", 0o644), "it works on a local disk too")
    given(not is_written(mount / "closed", 0o660), "another user wrote to root's FIFO of mode 660")
    promise(not is_written(mount / "open", 0o644), "another user wrote to root's FIFO of mode 644")
