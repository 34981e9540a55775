#!/usr/bin/env python3
"""Owed (semantics.md, rules 1 and 2): what a killed writer leaves follows from how it got the file, and from nothing else.

Instead it depended on whether the mount had yet noticed that the file was standard error, on who may have sent the signal,
and on how much the writer had read and printed.
"""

import subprocess
import sys

from rig import Cluster, promise

BEGINS = """import fcntl, os, signal, socket, subprocess, time
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
fd = os.open("f", os.O_WRONLY | os.O_TRUNC)
"""

# What a writer does before SIGKILL, and what that leaves.
STEPS = {
    "os.write(fd, b'new'), os.dup2(fd, 2)": b"old",
    "os.dup2(fd, 2), os.write(2, b'new')": b"old",
    "os.dup2(fd, 2), os.close(fd), os.write(2, b'new')": b"new",
    "os.dup2(fd, 1), os.close(fd), os.write(1, b'new'), os.dup2(1, 2)": b"new",
    "os.dup2(fd, 9), os.close(fd), os.write(9, b'new')": b"new",
    # These are the calls of numpy.save. The file stays private.
    "os.write(copy := os.dup(fd), b'new'), os.close(copy), os.write(fd, b'er'), time.sleep(3)": b"new",
    # What the opener wrote before it truncated has no part in the output.
    "os.write(fd, b'earlier'), os.fsync(fd), subprocess.run('printf new; kill -9 $$', shell=True, stdout=open('f', 'w'))": b"new",
    "os.write(fd, b'new'), os.kill(os.getpid(), signal.SIGPIPE)": b"new",
    "a, b = socket.socketpair(); os.write(fd, b'new'), b.close(), os.write(a.fileno(), b'.')": b"new",
}
JOBS = [
    "(sh -c 'printf new; kill -TERM $$'; true) > f",
    "(sh -c 'printf new; kill -KILL $$'; true) > f",
    "(sleep 99 & sh -c 'printf new; kill -KILL $$'; kill $!; wait; true) > f",
]

# Each writes as much to its file as it prints, until `head` has had enough.
PRINTERS = [
    "while piece := os.read(0, 4096): os.write(fd, piece[::-1]), os.write(1, b'.' * len(piece))",
    "while True: os.write(fd, b'half' * 999), os.write(1, b'step' * 999)",
]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()

    def left_by(*command: str) -> bytes:
        (mount / "f").write_text("old")
        subprocess.run(command, cwd=mount, capture_output=True)
        return c.run("cat", "/f")

    for steps, left in STEPS.items():
        found = left_by(sys.executable, "-c", f"{BEGINS}{steps}\nos.kill(os.getpid(), 9)")
        promise(found == left, f"{steps} left {found}")
    for job in JOBS:
        promise((found := left_by("bash", "-c", job)) == b"new", f"{job} left {found}")
    for printer in PRINTERS:
        found = left_by("bash", "-c", 'seq 9999999 | "$0" -c "$1" | head -c 600000', sys.executable, BEGINS + printer)
        promise(len(found) >= 600_000, f"{printer} left {len(found)} bytes")
