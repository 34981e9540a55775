#!/usr/bin/env python3
"""Owed: one append stays in one piece, and with O_DSYNC it is saved by the time that it returns.

Instead each piece that the kernel cut it into was saved alone, and another machine's appends came between.
"""
from rig import *

LENGTH = 3 * (1 << 20) + 5
SHORT = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
os.write(fd, b"b"), print(flush=True)
while True:
    os.write(fd, b"b")"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    (a / "log").touch()
    fd = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    with subprocess.Popen([sys.executable, "-c", SHORT, b / "log"], stdout=subprocess.PIPE) as other:
        try:
            given(other.stdout.readline(), "the other writer failed")
            for count, buffers in enumerate([[b"A" * LENGTH], [b"A" * 4096] * 768 + [b"A" * 5]], 1):
                given(os.writev(fd, buffers) == LENGTH, "the write was short")
                saved = c.run("cat", "/log")
                promise(saved.count(b"A") == count * LENGTH, "a synchronous write returned, and was not saved")
                promise(all(len(it) % LENGTH == 0 for it in saved.split(b"b")), "another machine's append landed inside one")
        finally:
            other.kill()
    os.close(fd)
