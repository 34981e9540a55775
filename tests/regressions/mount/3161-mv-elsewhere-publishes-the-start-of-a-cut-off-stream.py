"""Owed (M24): in `job > tmp; mv tmp final`, the `mv` fails unless all of the output is saved.

Instead, if the job's region is cut off after the first half was saved, a `mv` in the primary publishes that half.

With CONTROL=1 there is no cut.
"""

import os
import subprocess
from subprocess import PIPE

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("put", "-", "/final", data=b"good")
    mount = c.mount("west", "--timeout", "5s")
    job = subprocess.Popen(["sh", "-c", "cat > tmp"], cwd=mount, stdin=PIPE, stderr=PIPE, bufsize=0)
    job.stdin.write(b"first half")
    given(within(30, lambda: c.attempt("cat", "/tmp").stdout == b"first half"), "the stream was not saved")
    if os.environ.get("CONTROL") != "1":
        c.dev("cut", "west")
    job.communicate(b", second half")
    c.attempt("mv", "/tmp", "/final")
    promise((final := c.run("cat", "/final")) != b"first half", f"final has {final}")
