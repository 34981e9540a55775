"""Owed (M19, D2, P6c): a process and its descendants share a mapping as on a local disk, and nothing hangs in a sound cluster.

Instead workers that each open and map their parent's file, and take turns by `flock`, deadlock the mount until its timeout, again and again.
A lock drops the file's pages while it has the turn, and a worker's first touch has locked one of those and waits for that turn.

CONTROL=1: they take no locks.
"""

import fcntl
import mmap
import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
TIMEOUT, STALLED = 15, 7


def work(path, slot):
    end = time.monotonic() + 10
    while (began := time.monotonic()) < end:
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            count = pages[slot]
            CONTROL or fcntl.flock(file, fcntl.LOCK_EX)
            pages[slot] = (count + 1) % 256
            CONTROL or fcntl.flock(file, fcntl.LOCK_UN)
        if time.monotonic() - began >= TIMEOUT:
            return STALLED
        time.sleep(0.01)
    return 0


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    path = c.mount("east", "--timeout", f"{TIMEOUT}s") / "f"
    own = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    os.write(own, bytes(65536)), os.fsync(own)
    workers = [os.fork() or os._exit(work(path, n * 8192)) for n in range(3)]
    ends = {os.waitstatus_to_exitcode(os.waitpid(it, 0)[1]) for it in workers}
    promise(STALLED not in ends, f"one turn took the mount's whole timeout of {TIMEOUT} s, with no fault")
    given(ends == {0}, f"the workers ended with {ends}")
    print("held")
