#!/usr/bin/env python3
"""Owed (M5, L3): an update that was made from an old version never replaces a newer one.

Instead, after `exec 4<>f 3<f`, the command of `flock f command` reads the old version through 3, and its write through 4
is saved onto the new one. Another machine's confirmed increment is lost, with no error.
CONTROL=1 opens the descriptors after that increment.
"""

import os
import subprocess

from rig import Cluster, given, promise

OPEN, WAIT = "exec 4<>f 3<f", "echo ready; read go"
UPDATE = "flock f sh -c 'read n <&3 && echo $((n + 1)) >&4' && sync f"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    c.run("put", "-", "/f", data=b"1\n")
    steps = [WAIT, OPEN, UPDATE] if os.environ.get("CONTROL") else [OPEN, WAIT, UPDATE]
    job = subprocess.Popen(["bash", "-c", "; ".join(steps + ["exit $?"])], cwd=here, stdin=-1, stdout=-1)
    job.stdout.readline()
    subprocess.run(["flock", "f", "sh", "-c", "read n <f && echo $((n + 1)) 1<>f"], cwd=there, check=True)
    given(c.run("cat", "/f") == b"2\n", "the first increment was not saved")
    job.communicate(b"\n")
    count = int(c.run("cat", "/f"))
    promise(count == (2 if job.returncode else 3), f"1 + 1 + 1 is {count}, and the job's status is {job.returncode}")
    print("held", count)
