#!/usr/bin/env python3
"""Owed (X9, N5): no user learns the names in a closed directory through root's mount.

Instead: below /.snapshots they can watch a directory of mode 700, and see the names that its owner opens.

With CONTROL=1 they watch the directory itself.
"""

import ctypes
import os

from rig import Cluster, given, promise

IN_OPEN = 0x20
libc = ctypes.CDLL(None)


def stranger_can(call):
    if (pid := os.fork()) == 0:
        try:
            os.setgroups([]), os.setgid(1002), os.setuid(1002)
            os._exit(not call())
        finally:
            os._exit(1)
    return os.waitpid(pid, 0)[1] == 0


given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    os.umask(0o022), c.root.chmod(0o755)
    c.run("mkdir", "-p", "/home/closed"), c.run("chmod", "700", "/home/closed")
    c.run("put", "-", "/home/closed/secret"), c.run("snapshot", "create", "/home", "s")
    home = c.mount() / ("home" if os.environ.get("CONTROL") == "1" else ".snapshots/s")
    events = libc.inotify_init1(os.O_NONBLOCK)

    def watch(path):
        return libc.inotify_add_watch(events, os.fsencode(path), IN_OPEN) >= 0

    for way in (
        lambda: watch(home / "closed"),
        lambda: watch(f"/proc/self/fd/{os.open(home / 'closed', os.O_PATH)}"),
    ):
        # The kernel may keep what root has been told.
        [it.stat() for it in home.iterdir()]
        is_watched = stranger_can(way)
        (home / "closed/secret").read_bytes()
        promise(not is_watched or b"secret" not in os.read(events, 4096), "a stranger saw a name in it")
    promise(stranger_can((home / "closed").stat) and stranger_can(lambda: watch(home)), "he has lost a right")
