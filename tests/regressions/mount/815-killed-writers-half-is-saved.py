#!/usr/bin/env python3
"""Owed (semantics.md, rule 1): a writer that is killed leaves the last version of a file that it has opened itself.

Instead an exclusive unlock of any file saved all that its process had written. A shell that goes on after its step was killed must not save it either.
"""
import subprocess, sys
from rig import *

UNLOCKS = """import fcntl, os
out, lock = os.open("unlock", os.O_WRONLY | os.O_TRUNC), os.open("lock", os.O_RDWR | os.O_CREAT)
os.write(out, b"half"), fcntl.flock(lock, fcntl.LOCK_EX), fcntl.flock(lock, fcntl.LOCK_UN), os.kill(os.getpid(), 9)"""
STEP = """import os
os.write(os.open("shell", os.O_WRONLY | os.O_TRUNC), b"half"), os.kill(os.getpid(), 9)"""
COMMANDS = {"unlock": [sys.executable, "-c", UNLOCKS], "shell": ["bash", "-c", '("$0" -c "$1"; true) 3<> shell', sys.executable, STEP]}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for name, command in COMMANDS.items():
        (mount / name).write_text("whole")
        subprocess.run(command, cwd=mount, stderr=subprocess.DEVNULL)
    halves = [name for name in COMMANDS if c.run("cat", f"/{name}") != b"whole"]
    promise(not halves, f"half a file was saved: {halves}")
