#!/usr/bin/env python3
"""Owed: a file that nobody has open holds none of the mount's descriptors, which all users share.

Instead each draft of a killed io_uring writer kept a pidfd until the kernel forgot its inode.
"""
import os, struct
from rig import *
from ring import Ring, libc

OPENAT, CLOSE, WRITE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 1, 2

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    def pidfds():
        links = subprocess.run(["ls", "-l", f"/proc/{c.mounts[mount].pid}/fd"], capture_output=True, text=True).stdout
        return links.count("pidfd")
    before = pidfds()
    for number in range(20):
        (path := mount / str(number)).write_text("old")
        if (child := os.fork()) == 0:
            try:
                ring = Ring()
                assert libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0
                assert ring.call(OPENAT, -100, 0, bytes(path), 0o644, os.O_WRONLY | os.O_DSYNC, slot=1) == 0
                ring.call(WRITE, 0, 0, b"new", 3, flags=FIXED_FILE)
                os.kill(os.getpid(), 9)
            finally:
                os._exit(3)
        given(os.waitpid(child, 0)[1] == 9, "the writer failed")
    promise(within(30, lambda: pidfds() <= before), f"the mount has kept {pidfds() - before} pidfds")
