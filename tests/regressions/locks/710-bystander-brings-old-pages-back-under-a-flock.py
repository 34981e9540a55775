#!/usr/bin/env python3
"""Owed (semantics.md, "Locks"): after a grant, a read-only descriptor gives the newest version or ESTALE, never old bytes.

Instead: the kernel's pages of a version are shared by all who have it open on the mount. If another process reads the old version after the
grant of a `flock`, the holder's reads are served from those pages, and the mount is not asked.
"""
import fcntl, os, subprocess, sys
from rig import Cluster, promise

BYSTANDER = "import os, sys; fd = os.open(sys.argv[1], os.O_RDONLY); print(flush=True); input(); os.pread(fd, 3, 0); print(flush=True); input()"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    (b / "f").write_text("old old old")
    other = subprocess.Popen([sys.executable, "-c", BYSTANDER, a / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    other.stdout.readline()
    fd = os.open(a / "f", os.O_RDONLY)
    with open(b / "f", "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX), file.write("new")
    try:
        fcntl.flock(fd, fcntl.LOCK_EX)
        other.stdin.write(b"\n"), other.stdout.readline()
        read = os.pread(fd, 3, 0)
    except OSError:
        read = None
    other.communicate(b"\n\n")
    promise(read != b"old", "the last holder saved 'new', and the next one read 'old' under the lock")
    print("ok")
