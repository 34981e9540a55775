"""Owed: what a job has printed is saved if the job exits with 0.

Instead, a stream that has grown by over 4 MiB since its last save is sent from memory, and a killed mount loses that.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

SIZE = 6 << 20
JOB = "import os, sys; [os.write(1, bytes(1 << 20)) for _ in range(6)]; os.kill(int(sys.argv[1]), 9)"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    # A periodic save may come just before a kill.
    for name in "abcdef":
        mount = c.mount("east", "--spool", c.root)
        job = ["sh", "-c", f'exec "$@" > {mount / name}', "-", sys.executable, "-c", JOB, str(c.mounts[mount].pid)]
        given(subprocess.run(job).returncode == 0, "the job has failed")
        c.mounts[mount].wait()
        c.mount("east", "--spool", c.root)
        within(20, lambda: c.attempt("cat", f"/{name}").stdout)
        promise((left := len(c.attempt("cat", f"/{name}").stdout)) == SIZE, f"the output has {left} of {SIZE} bytes")
