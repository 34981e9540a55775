#!/usr/bin/env python3
"""Owed (P9, L1): no lock expires because of an outage.

Instead: time goes on while one of two replica sets is down, so its locks have run out when it returns.
"""

import fcntl
import os
import signal
import subprocess
import time
from subprocess import PIPE

from rig import Cluster, given, promise


def is_granted(path):
    try:
        fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False


with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 8) as c:
    holder, rival, paths = c.mount(), c.mount(), [f"{number}/lock" for number in range(12)]
    lockers = []
    for path in paths:
        (holder / path).parent.mkdir(), (holder / path).touch()
        # Each holds its lock until this script ends. A descriptor here would make every command wait for that mount.
        lockers.append(subprocess.Popen(["flock", holder / path, "-c", "echo; read _"], stdin=PIPE, stdout=PIPE))
        given(lockers[-1].stdout.readline(), "a free lock was refused")
    second_set = "east-meta-4", "east-meta-5", "east-meta-6"
    c.kill(*second_set)
    time.sleep(1 if os.environ.get("CONTROL") == "1" else 40)
    # The holder is late by a moment, so that it cannot win the race by renewing.
    c.mounts[holder].send_signal(signal.SIGSTOP)
    stopped = time.monotonic()
    try:
        c.start(*second_set), c.run("ls", "-R", "/")
        taken = [path for path in paths if is_granted(rival / path) and time.monotonic() < stopped + 15]
    finally:
        c.mounts[holder].send_signal(signal.SIGCONT)
    promise(not taken, f"{len(taken)} locks were granted twice, though their holder was silent for under 15 s")
