#!/usr/bin/env python3
"""Owed: once `fchmod` and `close` have both returned 0, the file has the mode.

Instead a mode that lets more users in waits for the save, and is dropped in silence with the bytes of another opener that was killed.
"""
import subprocess, sys
from rig import Cluster, given, promise

WRITER = """
import os, sys
fd = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o600)
os.write(fd, b"whole"), os.fsync(fd)
if not os.fork():
    os.write(os.open(sys.argv[1], os.O_WRONLY), b"half"), os.kill(os.getpid(), 9)
os.wait()
try:
    os.fchmod(fd, 0o644), os.close(fd)
except OSError:
    sys.exit(7)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    code = subprocess.run([sys.executable, "-c", WRITER, c.mount() / "f"]).returncode
    given(code in (0, 7), "the writer failed")
    mode = c.json("stat", "/f")["mode"]
    promise(code == 7 or mode == "0644", f"both calls returned 0, and the mode is {mode}")
