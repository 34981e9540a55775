"""A limit (K80): an output that was removed before its job had ended may lack its rest, so it cannot be moved once restored.

The refusal changes nothing, and a copy can be moved.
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
    moved = c.attempt("mv", "/output", "/final")
    promise(moved.returncode == 1 and b"not permitted" in moved.stderr, f"mv gave {moved}")
    promise(c.attempt("stat", "/final").returncode == 1, "the refused move has made a file")
    c.run("cp", "/output", "/copy"), c.run("mv", "/copy", "/final")
    promise(c.attempt("cat", "/output", "/final").stdout == b"whole" * 2, "the output or its copy is not whole")
