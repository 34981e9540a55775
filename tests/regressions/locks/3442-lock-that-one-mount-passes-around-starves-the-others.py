"""Owed (D2): a call that waits for a lock gets it, if the others keep letting go of it.

Instead two processes on one mount pass it between them, and a waiter on another mount gets it only by rare luck.

With CONTROL=1 there is one such process, so the lock is free between its turns.
"""

import os
import subprocess
import sys

from rig import Cluster, promise

TURNS, MOST_TURNS_PER_WAIT = 3, 20
WORKER = """
import fcntl, sys, time
with open(sys.argv[1]) as file:
    while True:
        fcntl.flock(file, fcntl.LOCK_EX), print(flush=True), time.sleep(1)
        fcntl.flock(file, fcntl.LOCK_UN), time.sleep(0.3)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("put", "-", "/lock")
    busy, other, is_control = c.mount(), c.mount(), os.environ.get("CONTROL") == "1"
    turns, turn = os.pipe()
    command = [sys.executable, "-c", WORKER, busy / "lock"]
    workers = [subprocess.Popen(command, stdout=turn) for _ in range(2 - is_control)]
    try:
        for _ in range(TURNS):
            os.read(turns, 99), os.read(turns, 99)
            waiter, passed = subprocess.Popen(["flock", other / "lock", "true"]), 0
            while waiter.poll() is None and passed <= MOST_TURNS_PER_WAIT:
                passed += len(os.read(turns, 99))
            waiter.kill()
            promise(passed <= MOST_TURNS_PER_WAIT, f"the waiter was passed over {passed} times")
    finally:
        for worker in workers:
            worker.kill()
