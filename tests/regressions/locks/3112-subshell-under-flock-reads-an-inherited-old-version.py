#!/usr/bin/env python3
"""Owed (L3): a read-only descriptor never shows old bytes under its process's lock.

Instead, one that a subshell has inherited stayed on its version when the subshell locked an open of its own, and an increment was lost.
CONTROL=1: the subshell opens both.
"""

import os
import subprocess

from rig import Cluster, promise

UPDATE = "echo ready; read go; flock 4 && read n <&3 && echo $((n + 1)) >&4 && sync f; exit $?"
JOB = f"(exec 3<f 4<>f; {UPDATE})" if os.environ.get("CONTROL") else f"exec 3<f; (exec 4<>f; {UPDATE})"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("put", "-", "/f", data=b"1\n")
    job = subprocess.Popen(["bash", "-c", JOB + "; exit $?"], cwd=c.mount(), stdin=-1, stdout=-1)
    job.stdout.readline()
    subprocess.run(["flock", "f", "sh", "-c", "read n <f && echo $((n + 1)) 1<>f"], cwd=c.mount(), check=True)
    job.communicate(b"\n")
    count = int(c.run("cat", "/f"))
    promise(count == (2 if job.returncode else 3), f"1 + 1 + 1 is {count}, with status {job.returncode}")
    c.run("put", "-", "/queue", data=b"a\nb\nc\n")
    loop = "while read line; do echo $line; (flock 9 && echo taken > queue) 9>> queue; done < queue"
    read = subprocess.run(["bash", "-ec", loop], cwd=c.mount(), capture_output=True).stdout
    promise(read == b"a\nb\nc\n", f"a loop that was in the middle of its input has read {read}")
