#!/usr/bin/env python3
"""Owed (M1, M2): a killed writer leaves no half file, and a direct descriptor that it had closed first is saved.

Instead, where releases name no thread, the end of another open was taken for the close of its direct descriptor.
"""
import os, struct
from rig import *
from ring import Ring, libc

OPENAT, CLOSE, WRITE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 1, 2

def write(path, data):
    ring = Ring()
    given(libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0, "no table of direct descriptors")
    given(ring.call(OPENAT, -100, 0, bytes(path), 0o644, os.O_WRONLY, slot=1) == 0, "the open failed")
    given(ring.call(WRITE, 0, 0, data, len(data), flags=FIXED_FILE) == len(data), "the write failed")
    return ring

CASES = {"has a plain descriptor too": b"old", "has a plain descriptor too and closes": b"new", "follows a saved version": b"old",
         "follows a saved version and closes": b"new"}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, broken = c.mount(), []
    for how, left in CASES.items():
        (path := mount / how).write_text("1st" if "follows" in how else "old")
        if "follows" in how:
            # A reader keeps the draft from one version to the next.
            earlier, reader = write(path, b"old"), os.open(path, os.O_RDONLY)
            given(earlier.call(CLOSE, slot=1) == 0, "the close failed")
            given(within(30, lambda: c.run("cat", f"/{how}") == b"old"), "the earlier version was not saved")
        if (child := os.fork()) == 0:
            try:
                "plain" in how and os.open(path, os.O_WRONLY | os.O_TRUNC)
                ring = write(path, b"new")
                "closes" in how and ring.call(CLOSE, slot=1)
                os.kill(os.getpid(), 9)
            finally:
                os._exit(3)
        given(os.waitpid(child, 0)[1] == 9, "the writer failed")
        "follows" in how and os.close(reader)
        is_dropped = lambda: any("not saved" in line and f'/{how}"' in line for line in open(f"{mount}.log"))
        promise(within(30, lambda: is_dropped() or c.run("cat", f"/{how}") != b"old"), f"one that {how} was neither saved nor given up")
        if (found := c.run("cat", f"/{how}")) != left:
            broken.append(f"one that {how} left {found}")
    promise(not broken, "; ".join(broken))
