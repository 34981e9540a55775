#!/usr/bin/env python3
"""Owed (P2): once `admin drain --cancel` has returned, the disks are in service.

Instead: a `drain` that waits for them, and has their standstill judged again just then, marks them once more. The storage nodes
are paused, so the drain stands still, and the judge waits a moment for their heartbeats. CONTROL=1 cancels before that.
"""

import os
import signal
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--disks", 1, "--shards", 2) as c:
    for number in range(20):
        c.run("put", "-", f"/{number}", data=os.urandom(500_000))
    pids = [it["pid"] for it in c.nodes(role="storage")]
    command = [BINARY, "--timeout", "1s", "admin", "drain", "east-storage-1"]
    for delay_s in [0] if os.environ.get("CONTROL") else [1.2, 1.5, 1.8]:  # A wrong delay only misses the race.
        c.run("admin", "wait-healthy")
        with subprocess.Popen(command, env=c.env(), stderr=subprocess.PIPE, text=True) as drain:
            try:
                drain.stderr.readline()
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(delay_s)
                c.run("admin", "drain", "--cancel", "east-storage-1")
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
                given(within(60, lambda: drain.poll() is not None), "the drain still waits")
            finally:
                drain.kill()
        promise(b"drain" not in c.run("admin", "disks"), "the disk is marked again")
