#!/usr/bin/env python3
"""Owed (L3, P3): between its lock and its unlock a process reads one version, or gets an error.

Instead: SQLite said "malformed" of a sound database after its mount had been paused for longer than a lock lasts.
The cause is not known. This stages one guess, its step from reading to reserving, which does not show it.
"""

import os
import signal
import subprocess
import sys
import time
from subprocess import PIPE

from rig import Cluster, given, promise, within

HOLDER = """
import fcntl, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(fd, fcntl.LOCK_SH, 510, 0x40000002)
print(os.pread(fd, 1, 0).decode(), flush=True), input()
try:
    fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0x40000001)
except OSError as error:
    sys.exit(str(error))
print(os.pread(fd, 1, 8191).decode())
"""
RIVAL = """
import fcntl, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB), os.write(fd, b"b" * 8192), os.close(fd)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    here, there = c.mount(), c.mount()
    (here / "f").write_bytes(b"a" * 8192)
    holder = subprocess.Popen([sys.executable, "-c", HOLDER, here / "f"], stdin=PIPE, stdout=PIPE, bufsize=0)
    given(holder.stdout.readline() == b"a\n", "the holder could not read")
    if os.environ.get("CONTROL") != "1":
        c.mounts[here].send_signal(signal.SIGSTOP)
        rewrites = lambda: subprocess.run([sys.executable, "-c", RIVAL, there / "f"], stderr=PIPE).returncode == 0
        has_lapsed = within(120, rewrites)
        c.mounts[here].send_signal(signal.SIGCONT)
        given(has_lapsed, "the lock did not lapse")
        time.sleep(5)
    promise(holder.communicate(b"\n")[0] != b"b\n", "with no error and no unlock, it read a byte of each version")
