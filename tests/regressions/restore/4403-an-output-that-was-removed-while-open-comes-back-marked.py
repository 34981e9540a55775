"""Owed (M24): an output can be moved once its last descriptor has gone and all of it is saved.

Instead, one that is removed by mistake before its job has ended keeps its mark, and can never be moved once restored.
"""

import subprocess

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    with (output := c.mount() / "output").open("wb") as file:
        job = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file, bufsize=0)
    job.stdin.write(b"whole")
    given(within(30, lambda: c.attempt("cat", "/output").stdout == b"whole"), "the output was not saved")
    output.unlink()
    job.communicate()
    c.run("restore", "/output")
    promise(within(5, lambda: c.attempt("mv", "/output", "/final").returncode == 0), "it cannot be moved")
