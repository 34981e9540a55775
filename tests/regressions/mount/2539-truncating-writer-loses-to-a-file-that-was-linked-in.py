"""Owed (M5: the first save after `O_TRUNC` "replaces whatever is there"): a job's output replaces a whole file that another has put under its name meanwhile.

Instead, if that file came by `link`, the save gets ESTALE. The job exits with 0, and its output is not there. The control puts the file there by a move.
"""

import os
import subprocess

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    m = c.mount()
    c.run("put", "-", "/cached", data=b"cached\n")
    job = subprocess.Popen(
        ["sh", "-c", '(echo >&2; read go; echo fresh) > "$0"', m / "result"],
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    given(job.stderr.readline() == b"\n", "the job did not start")
    c.run("mv" if CONTROL else "ln", "/cached", "/result")
    c.run("rm", "-f", "/cached")
    job.communicate(b"\n")
    promise(
        within(10, lambda: c.run("cat", "/result") == b"fresh\n"),
        f"the job exited with {job.returncode}, and its file has {c.run('cat', '/result')}",
    )
