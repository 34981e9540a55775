#!/usr/bin/env python3
"""Owed (POSIX): what was written before `syncfs` returned 0 is as durable as after `fsync`.

Instead the kernel does not tell the mount of it, so the bytes of a file that is still open are lost to a kill.
"""
import subprocess, sys
from rig import *

WRITER = """
import ctypes, os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(fd, b"committed")
if ctypes.CDLL(None).syncfs(fd) == 0:
    os.kill(os.getpid(), 9)
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    was_confirmed = subprocess.run([sys.executable, "-c", WRITER, c.mount() / "f"]).returncode == -9
    is_saved = lambda: c.attempt("cat", "/f").stdout == b"committed"
    promise(not was_confirmed or within(3, is_saved), "syncfs returned 0, and a kill lost the file")
