#!/usr/bin/env python3
"""Owed: a user who may enter a directory but not read it learns no names there.

Instead: he watches it as ".". The kernel asks the mount nothing for that.
"""
import ctypes
from rig import *

def is_watched(top):
    (top / "home").mkdir(), (top / "home").chmod(0o711)
    libc, IN_CREATE = ctypes.CDLL(None), 0x100
    events = libc.inotify_init1(os.O_NONBLOCK)
    if (pid := os.fork()) == 0:
        os.setgroups([]), os.setgid(1002), os.setuid(1002), os.chdir(top / "home")
        os._exit(libc.inotify_add_watch(events, b".", IN_CREATE) < 0)
    is_granted = os.waitpid(pid, 0)[1] == 0
    (top / "home/private-name").write_bytes(b"")
    return is_granted and b"private-name" in os.read(events, 4096)

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.root.chmod(0o755)
    given(not is_watched(c.root), "it works on a local disk too")
    promise(not is_watched(c.mount()), "another user saw a name in root's directory of mode 711")
