#!/usr/bin/env python3
"""Owed: a user who may only read a FIFO cannot write to it.

Instead: he opens it to read, and then again to write by way of /proc/self/fd. The kernel asks the mount nothing for that.
"""
import os
from rig import *

def is_written(top):
    os.mkfifo(top / "fifo"), os.chmod(top / "fifo", 0o644)
    if (pid := os.fork()) == 0:
        try:
            os.setgroups([]), os.setgid(1002), os.setuid(1002)
            fd = os.open(top / "fifo", os.O_RDONLY | os.O_NONBLOCK)
            os.write(os.open(f"/proc/self/fd/{fd}", os.O_WRONLY), b"forged")
            os._exit(0)
        except OSError:
            os._exit(1)
    return os.waitpid(pid, 0)[1] == 0

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.root.chmod(0o755)
    given(not is_written(c.root), "it works on a local disk too")
    promise(not is_written(c.mount()), "another user wrote to root's FIFO of mode 644")
