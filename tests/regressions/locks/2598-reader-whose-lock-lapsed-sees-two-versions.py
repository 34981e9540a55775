#!/usr/bin/env python3
"""Owed (L3, P3): between its lock and its unlock a process reads one version, or gets an error.

Instead: a reader steps up to a write lock, as SQLite does, and its mount is paused after the primary's grant until both locks
have lapsed. The grant then moves the descriptor to another mount's rewrite, and succeeds.
A second reader steps up only after the pause.

CONTROL=1: the mount is not paused.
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
    print(os.pread(fd, 1, 1).decode())
except OSError:
    print("refused")
"""
RIVAL = """
import fcntl, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB), os.write(fd, b"bb"), os.close(fd)
"""

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2, "--rtt", 600) as c:
    here, there = c.mount("west", "--timeout", "150s"), c.mount()
    holders = {}
    for name in "during", "after":
        (here / name).write_bytes(b"aa")
        holders[name] = subprocess.Popen(
            [sys.executable, "-c", HOLDER, here / name], stdin=PIPE, stdout=PIPE, bufsize=0
        )
        given(holders[name].stdout.readline() == b"a\n", "the holder could not read")
    holders["during"].stdin.write(b"\n")
    if os.environ.get("CONTROL") != "1":
        time.sleep(0.3)
        c.mounts[here].send_signal(signal.SIGSTOP)
        rewrites = lambda it: subprocess.run([sys.executable, "-c", RIVAL, there / it], stderr=PIPE).returncode == 0
        has_lapsed = within(120, lambda: all(map(rewrites, holders)))
        c.run("sync", region="west")
        c.mounts[here].send_signal(signal.SIGCONT)
        given(has_lapsed, "the locks did not lapse")
        time.sleep(5)
    holders["after"].stdin.write(b"\n")
    for name, holder in holders.items():
        said = holder.communicate()[0]
        promise(
            said != b"b\n", f"the reader that stepped up {name} the pause read a byte of each version, with no error"
        )
        given(said in (b"a\n", b"refused\n"), f"the holder said {said}")
