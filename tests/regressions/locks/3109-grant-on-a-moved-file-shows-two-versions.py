#!/usr/bin/env python3
"""Owed (L3): a grant moves its process's descriptors to one version, which it has found under its lease.

Instead, if another mount had moved the file, a descriptor that can write looked for the newest version a second time, when the lease
might have lapsed. Here a stranger's reader holds the grant up between the two looks. CONTROL=1: the file is not moved.
"""

import errno
import os
import subprocess
import sys
import time

from rig import Cluster, given, promise

HOLDER = """
import fcntl, os, sys
fds = [os.open(sys.argv[1], mode) for mode in (os.O_RDONLY, os.O_RDWR)]
print(flush=True), input()
try:
    fcntl.lockf(fds[1], fcntl.LOCK_EX)
except OSError as error:
    sys.exit(error.errno)
print(*(os.pread(fd, 1, 0).decode() for fd in fds))
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    for name in "abcdefgh":
        (there / name).write_text("1")
        holder = subprocess.Popen([sys.executable, "-c", HOLDER, here / name], stdin=-1, stdout=-1, bufsize=0)
        given(holder.stdout.readline(), "the holder failed")
        with open(here / name):
            path = there / name if os.environ.get("CONTROL") else (there / name).rename(there / f"{name}.moved")
            path.write_text("2")
            holder.stdin.write(b"\n"), time.sleep(0.05)
            path.write_text("3")
        seen = holder.communicate()[0].split()
        given(holder.returncode in (0, errno.ESTALE), "the lock failed")
        promise(seen in ([], [b"2"] * 2, [b"3"] * 2), f"under one lock, two descriptors showed {seen}")
    print("held")
