#!/usr/bin/env python3
"""Owed (E3): a definite no, and the reason that it gives, was true at some moment.

Instead, on a mount that may not trace its caller, a rename with RENAME_NOREPLACE says EEXIST, though its source and its target never
existed together. The kernel answers that by itself, from two lookups. This is a race. CONTROL=1: the mount may trace it.
"""

import ctypes
import errno
import os
import signal
import subprocess
import sys
import time

from rig import BINARY, Cluster, given, promise, within

RIVAL = """
import contextlib, os, signal, sys
while True:
    for name in "a", "b":
        os.symlink("x", name)
        os.kill(int(sys.argv[1]), signal.SIGCONT), os.listdir(), os.listdir(), os.kill(int(sys.argv[1]), signal.SIGSTOP)
        os.unlink(name)
"""
UNTRACED = [] if os.environ.get("CONTROL") else ["setpriv", "--bounding-set", "-sys_ptrace"]
AT_FDCWD, RENAME_NOREPLACE = -100, 1

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    # This user may not rename, so the true answers are ENOENT and EACCES.
    c.run("issue", c.dir, "user:1002:1002", c.root / "user.toml")
    (here := c.root / "confined").mkdir()
    command = [*UNTRACED, BINARY, "mount", "--cluster", c.root / "user.toml", here]
    c.mounts[here] = subprocess.Popen(command, env=c.env(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    given(within(30, lambda: os.path.ismount(here)), "the mount did not come up")
    rival = subprocess.Popen([sys.executable, "-c", RIVAL, str(c.mounts[here].pid)], cwd=c.mount())
    libc, end = ctypes.CDLL(None, use_errno=True), time.monotonic() + 30
    try:
        while time.monotonic() < end:
            libc.renameat2(AT_FDCWD, bytes(here / "a"), AT_FDCWD, bytes(here / "b"), RENAME_NOREPLACE)
            promise(ctypes.get_errno() != errno.EEXIST, "the rename said that its target exists")
    finally:
        rival.kill(), rival.wait(), c.mounts[here].send_signal(signal.SIGCONT)
