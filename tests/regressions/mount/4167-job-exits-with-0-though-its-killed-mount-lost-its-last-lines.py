"""Owed: what a job has printed is saved if the job exits with 0.

Instead, a mount that is killed loses what it had yet to begin saving, and an exit hears nothing from its closes.
"""

import subprocess

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    # A periodic save may come just before a kill.
    for name in "abc":
        mount = c.mount("east", "--spool", c.root)
        steps = f"exec > {mount / name}; echo line; kill -9 {c.mounts[mount].pid}"
        given(subprocess.run(["sh", "-c", steps]).returncode == 0, "the job has failed")
        c.mounts[mount].wait()
        (c.mount("east", "--spool", c.root) / "ready").touch()
        # The next mount saves what it has taken up within two seconds.
        within(20, lambda: c.attempt("cat", f"/{name}").stdout)
        promise((left := c.attempt("cat", f"/{name}").stdout) == b"line\n", f"the job's output is {left}")
