#!/usr/bin/env python3
"""Owed (M2): a writer that is killed, and has closed nothing, leaves the name its last version.

Instead its half is saved if it wrote while it held a lock on another file, or if its job may have ended it and exits with 0.
"""
from rig import *

LOCKS = """import fcntl, os
out, lock = os.open("f", os.O_WRONLY | os.O_TRUNC), os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX), os.write(out, b"half"), fcntl.flock(lock, fcntl.LOCK_UN), os.kill(os.getpid(), 9)"""
COMMANDS = {
    "under a lock": [sys.executable, "-c", LOCKS],
    "SIGTERM": ["bash", "-c", "(sh -c 'echo half; kill -TERM $$'; true) > f"],
    "beside another child": ["bash", "-c", "(sleep 99 & sh -c 'echo half; kill -KILL $$'; kill $!; wait; true) > f"],
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, halves = c.mount(), []
    for name, command in COMMANDS.items():
        (mount / "f").write_text("whole")
        subprocess.run(command, cwd=mount, stderr=subprocess.DEVNULL)
        halves += [name] * (c.run("cat", "/f") != b"whole")
    promise(not halves, f"half a file was saved: {halves}")
