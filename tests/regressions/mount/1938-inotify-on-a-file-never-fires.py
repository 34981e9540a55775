"""Owed (D2; semantics.md: `inotify` works "only within one mount"): a watch on a file hears of what is done to it on the same mount.

Instead it hears nothing: not of an append, and from then on not of a rewrite, a chmod or the removal. A watch on its directory does.
"""

import ctypes
import os
import select
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
CHANGES = 0x2 | 0x4 | 0x8 | 0x200 | 0x400  # IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE, IN_DELETE, IN_DELETE_SELF
libc = ctypes.CDLL(None)

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mount, unheard = c.mount(), []
    c.run("put", "-", "/log", data=b"first\n")
    events = libc.inotify_init1(os.O_CLOEXEC)
    given(libc.inotify_add_watch(events, bytes(mount if CONTROL else mount / "log"), CHANGES) >= 0, "no watch")
    for command in ("echo more >> log", "echo new > log", "chmod 600 log", "rm log"):
        subprocess.run(command, shell=True, cwd=mount, check=True)
        if select.select([events], [], [], 3)[0]:
            time.sleep(0.3)
            os.read(events, 1 << 16)
        else:
            unheard.append(command)
    os.close(events)
    promise(not unheard, f"no event for {unheard}")
