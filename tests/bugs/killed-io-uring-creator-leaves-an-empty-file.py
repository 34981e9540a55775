#!/usr/bin/env python3
"""Owed (semantics.md, rule 2): a writer that is killed before it has closed anything leaves no new file.

Instead, on a kernel that names no thread in a RELEASE: one that has created a file as a direct descriptor of an io_uring, and has
not written yet, leaves it empty. The mount can watch an inode's closes only once the kernel has made that inode.
"""
import os, struct
from rig import *
from ring import Ring, libc

OPENAT, CLOSE, WRITE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 1, 2

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    if (child := os.fork()) == 0:
        try:
            ring = Ring()
            given(libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0, "no table of direct descriptors")
            given(ring.call(OPENAT, -100, 0, bytes(mount / "f"), 0o644, os.O_WRONLY | os.O_CREAT, slot=1) == 0, "the open failed")
            os.kill(os.getpid(), 9)
        finally:
            os._exit(3)
    given(os.waitpid(child, 0)[1] == 9, "the writer failed")
    promise(not within(3, lambda: c.attempt("cat", "/f").returncode == 0), "a killed writer left an empty file")
