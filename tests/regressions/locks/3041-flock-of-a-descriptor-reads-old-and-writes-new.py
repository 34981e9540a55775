#!/usr/bin/env python3
"""Owed (M5, L3): an update under a lock is never lost, and a read-only descriptor never shows old bytes under it.

Instead, after `exec 3<f 4<>f; flock 4`, the shell reads the old version through 3, and its write through 4 is saved onto the new one.
Another machine's confirmed increment is lost, with no error. So it is with `flock f command`. This is bug 2920 with its opens swapped.

With CONTROL=1 they are in the order of 2920.
"""

import os
import subprocess

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

OPEN, UPDATE = "exec 4<>f 3<f" if CONTROL else "exec 3<f 4<>f", "read n <&3 && echo $((n + 1)) >&4"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    here, there, lost = c.mount(), c.mount(), []
    for name, locked in ("descriptor", f"flock 4 && {UPDATE}"), ("command", f"flock f sh -c '{UPDATE}'"):
        c.run("mkdir", f"/{name}"), c.run("put", "-", f"/{name}/f", data=b"1\n")
        script = f"{OPEN}; echo ready; read go; {locked} && sync f; exit $?"
        job = subprocess.Popen(["bash", "-c", script], cwd=here / name, stdin=-1, stdout=-1)
        job.stdout.readline()
        subprocess.run(["flock", "f", "sh", "-c", "read n <f && echo $((n + 1)) 1<>f"], cwd=there / name, check=True)
        given(c.run("cat", f"/{name}/f") == b"2\n", "the first increment was not saved")
        job.communicate(b"\n")
        if (count := int(c.run("cat", f"/{name}/f"))) != (2 if job.returncode else 3):
            lost.append(f"{name}: 1 + 1 + 1 is {count}, with status {job.returncode}")
    promise(not lost, "; ".join(lost))
