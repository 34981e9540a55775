#!/usr/bin/env python3
"""Owed (M24): in `job > tmp; mv tmp final`, the `mv` fails unless all of the output is saved.

Instead: only the mounts of the job's spool know that a save has failed for good.
"""

import os
import subprocess
from subprocess import PIPE

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    (c.root / "spool").mkdir()
    here, there = c.mount(), c.mount("east", "--spool", c.root / "spool")
    (here / "final").write_text("good")
    job = subprocess.Popen(["sh", "-c", "cat > tmp"], cwd=here, stdin=PIPE, stderr=PIPE, bufsize=0)
    job.stdin.write(b"first half")
    given(within(30, lambda: c.attempt("cat", "/tmp").stdout == b"first half"), "the stream was not saved")
    with (there / "tmp").open("r+b") as rival:
        rival.write(b"F")
    job.communicate(b", second half")
    given(job.returncode != 0, "the job's save did not fail")
    subprocess.run(["mv", "tmp", "final"], cwd=here if os.environ.get("CONTROL") == "1" else there, stderr=PIPE)
    promise((final := c.run("cat", "/final")) == b"good", f"final has {final}")
    with (there / "tmp").open("ab") as later:
        later.write(b"more")
    promise(all(c.attempt(it, "/tmp", "/other").returncode for it in ("mv", "ln")), "the command line published it")
    (there / "tmp").write_text("anew")
    promise(c.attempt("mv", "/tmp", "/other").returncode == 0, "a file that was written anew cannot be moved")

    job = subprocess.Popen(["sh", "-c", "cat > lost"], cwd=here, stdin=PIPE, stderr=PIPE, bufsize=0)
    job.stdin.write(b"first half")
    given(within(30, lambda: c.attempt("cat", "/lost").stdout == b"first half"), "the stream was not saved")
    (there / "lost").write_text("the winner's")
    job.communicate(b", second half")
    promise(c.attempt("mv", "/lost", "/won").returncode == 0, "the whole file of the writer that won cannot be moved")
