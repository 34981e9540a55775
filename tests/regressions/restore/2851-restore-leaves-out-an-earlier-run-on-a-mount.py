#!/usr/bin/env python3
"""A limit: on a mount, two runs of `rm -r` over 30 s apart count as two removals if the first ended with an error.

`restore` brings back what the second took, names what the first took, and exits with 1.
"""

import os
import shutil
import subprocess
import sys
import time

from rig import Cluster, given, promise

INTERRUPTED = """import os, shutil
unlink = os.unlink
os.unlink = lambda *a, **k: (unlink(*a, **k), os._exit(1))
shutil.rmtree('d')"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    top = c.mount() / "d"
    top.mkdir(), (top / "1").touch(), (top / "2").touch()
    subprocess.run([sys.executable, "-c", INTERRUPTED], cwd=top.parent)
    given(len(left := os.listdir(top)) == 1, "the first run did not take one file")
    time.sleep(32)
    shutil.rmtree(top)
    done, (taken,) = c.attempt("restore", "/d"), {"1", "2"} - set(left)
    said = (done.stdout + done.stderr).decode()
    promise(done.returncode == 1 and f"d/{taken}" in said, f"restore exited with {done.returncode}: {said}")
    promise(os.listdir(top) == left, f"restore brought back {os.listdir(top)}")
