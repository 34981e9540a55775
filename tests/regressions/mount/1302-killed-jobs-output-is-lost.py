#!/usr/bin/env python3
"""Owed (semantics.md, rule 2): what a job has printed to a redirection outlives the job. A file that it has opened itself is not listed.

Instead the redirection held the last run's output after SIGTERM, as at a time limit.
"""

import subprocess
import sys

from rig import Cluster, promise

JOB = """import os
print('row', file=(own := open('metrics', 'w')), flush=True), print('new', flush=True), os.kill(os.getpid(), 15)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for shell in "bash", "dash":
        (mount / "out").write_text("old\n")
        subprocess.run([shell, "-c", '"$0" -c "$1" > out; true', sys.executable, JOB], cwd=mount, capture_output=True)
        promise((found := c.run("cat", "/out")) == b"new\n", f"under {shell} the redirection holds {found}")
        promise(c.attempt("stat", "/metrics").returncode == 1, "a killed writer's own file is listed")
