#!/usr/bin/env python3
"""Owed (X9): a user who may enter a directory but not list it learns no name in it.

Instead: they can watch it, and see the names that are used on that mount.
"""
import ctypes
from rig import *

def names_seen(home, mode, elsewhere):
    home.mkdir(), home.chmod(mode)
    libc, IN_CREATE = ctypes.CDLL(None), 0x100
    events = libc.inotify_init1(os.O_NONBLOCK)
    if (pid := os.fork()) == 0:
        try:
            os.setgroups([]), os.setgid(1002), os.setuid(1002), os.chdir(home)
            os._exit(libc.inotify_add_watch(events, b".", IN_CREATE) < 0)
        finally:
            os._exit(1)
    is_granted = os.waitpid(pid, 0)[1] == 0
    (elsewhere / home.name / "far").write_bytes(b""), (home / "near").write_bytes(b"")
    heard = os.read(events, 4096) if is_granted else b""
    return [name for name in (b"far", b"near") if name in heard]

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.root.chmod(0o755)
    a, b = c.mount(), c.mount()
    given(names_seen(c.root / "home", 0o711, c.root) == [], "it works on a local disk too")
    given(names_seen(a / "closed", 0o700, b) == [], "another user saw a name in root's directory of mode 700")
    seen = names_seen(a / "open", 0o711, b)
    given(b"far" not in seen, "the watcher saw a name of another mount")
    promise(not seen, "another user saw a name in root's directory of mode 711")
