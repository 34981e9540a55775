#!/usr/bin/env python3
"""Owed (M2): a writer that is killed, and has closed nothing, leaves the name its last version.

Instead: an exclusive unlock of any file saves all that its process has written. And a shell that goes on after its step
was killed, and exits with 0, saves that step's bytes.
"""
import subprocess, sys
from rig import *

UNLOCKS = """import fcntl, os
out, lock = os.open("unlock", os.O_WRONLY | os.O_TRUNC), os.open("lock", os.O_RDWR | os.O_CREAT)
os.write(out, b"half"), fcntl.flock(lock, fcntl.LOCK_EX), fcntl.flock(lock, fcntl.LOCK_UN), os.kill(os.getpid(), 9)"""
# A step begins once its shell waits for it. The mount waits for that too, but not for as long as a busy machine may need.
ASLEEP = 'until grep -q "^State:.S" /proc/$PPID/status && ! grep -qx 0 /proc/$PPID/wchan; do sleep 0.01; done'
COMMANDS = {"unlock": [sys.executable, "-c", UNLOCKS], "shell": ["bash", "-c", f"(sh -c '{ASLEEP}; echo half; kill -9 $$'; true) > shell"]}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for name, command in COMMANDS.items():
        (mount / name).write_text("whole")
        subprocess.run(command, cwd=mount, stderr=subprocess.DEVNULL)
    halves = [name for name in COMMANDS if c.run("cat", f"/{name}") != b"whole"]
    promise(not halves, f"half a file was saved: {halves}")
