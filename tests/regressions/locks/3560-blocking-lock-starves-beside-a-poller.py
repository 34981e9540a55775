"""Owed (P6c, semantics.md "Locks"): a blocking `flock` gets a lock that is free nearly all of the time.

Instead it waits for ever, if another process of the mount takes the lock for an instant with LOCK_NB a few times a
second, as Python's `filelock` does. With CONTROL=1 that process uses a blocking call.
"""

import fcntl
import os
import subprocess
import sys

from rig import Cluster, given, promise

POLLER = """
import fcntl, os, sys, time
fd, began, has_told = os.open(sys.argv[1], os.O_RDWR), time.monotonic(), False
while True:
    try:
        fcntl.flock(fd, int(sys.argv[2])), fcntl.flock(fd, fcntl.LOCK_UN)
    except BlockingIOError:
        pass
    if not has_told and time.monotonic() - began > 8:
        has_told = print(flush=True) or True
    time.sleep(0.1)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    lock = c.mount() / "lock"
    lock.touch()
    how = fcntl.LOCK_EX | (0 if os.environ.get("CONTROL") else fcntl.LOCK_NB)
    poller = subprocess.Popen([sys.executable, "-c", POLLER, lock, str(how)], stdout=-1)
    try:
        given(poller.stdout.readline(), "the poller has died")
        waiter = subprocess.run(["flock", "-w", "20", lock, "true"])
        given(poller.poll() is None, "the poller has died")
    finally:
        poller.kill()
    promise(waiter.returncode == 0, "in 20 s, `flock` did not get a lock that was free nearly all of the time")
