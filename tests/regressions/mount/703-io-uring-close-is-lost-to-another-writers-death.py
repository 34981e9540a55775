#!/usr/bin/env python3
"""Owed (P1; semantics.md, rule 2): a writer that lives on saves as usual, and what a dead one wrote goes with it.

Instead the close of an io_uring's direct descriptor saves nothing, once another writer of the file has been killed.
"""
import os, struct
from rig import *
from ring import Ring, libc

OPENAT, CLOSE, WRITE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 1, 2

def ring_with(path):
    ring = Ring()
    given(libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0, "no table of direct descriptors")
    given(ring.call(OPENAT, -100, 0, bytes(path), 0o644, os.O_WRONLY | os.O_DSYNC, slot=1) == 0, "the open failed")
    return ring

FSYNC = 3

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for how in "direct", "plain":
        (path := mount / how).write_text("old")
        ring = ring_with(path)
        given((ring.call(WRITE, 0, 0, b"1", 1, flags=FIXED_FILE), ring.call(FSYNC, flags=FIXED_FILE)) == (1, 0), "the first save failed")
        if (child := os.fork()) == 0:
            try:
                if how == "direct":
                    (own := ring_with(path)).call(WRITE, 0, 1, b"2", 1, flags=FIXED_FILE)
                else:
                    os.pwrite(os.open(path, os.O_WRONLY), b"2", 1)
                os.kill(os.getpid(), 9)
            finally:
                os._exit(3)
        given(os.waitpid(child, 0)[1] == 9, "the other writer failed")
        time.sleep(1)
        given((ring.call(WRITE, 0, 2, b"3", 1, flags=FIXED_FILE), ring.call(CLOSE, slot=1)) == (1, 0), "the write or the close failed")
        promise(within(30, lambda: c.run("cat", f"/{how}") == b"123"), f"a closed file was lost, after a death with a {how} descriptor")
