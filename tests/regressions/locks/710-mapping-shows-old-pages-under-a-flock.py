#!/usr/bin/env python3
"""Owed (semantics.md, "Locks"): after a grant, a read-only descriptor gives the newest version or an error, never old bytes.

Instead a mapping of it shows the pages that another reader of the old version has brought back. The kernel maps a cached page
without asking the mount, whatever the descriptor's flags.
"""
import fcntl, mmap, os, signal
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    (b / "f").write_text("old old old")
    bystander, fd = os.open(a / "f", os.O_RDONLY), os.open(a / "f", os.O_RDONLY)
    with open(b / "f", "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX), file.write("new")
    (locked, tell_locked), (has_read, tell_read) = os.pipe(), os.pipe()
    if (holder := os.fork()) == 0:
        try:
            signal.alarm(60), os.close(bystander), fcntl.flock(fd, fcntl.LOCK_EX)
            os.write(tell_locked, b"."), os.read(has_read, 1)
            os._exit(mmap.mmap(fd, 3, prot=mmap.PROT_READ)[:] == b"old")
        finally:
            os._exit(0)
    os.close(tell_locked), os.read(locked, 1), os.pread(bystander, 3, 0), os.write(tell_read, b".")
    promise(os.waitstatus_to_exitcode(os.waitpid(holder, 0)[1]) != 1, "the last holder saved 'new', and the next one mapped 'old' under the lock")
    print("ok")
