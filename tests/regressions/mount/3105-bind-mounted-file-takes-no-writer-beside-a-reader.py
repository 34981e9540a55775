#!/usr/bin/env python3
"""Owed (M4, D2): a saved file can be opened to append, whoever reads it.

Instead, through a bind mount of that one file, the open gives ESTALE while a reader has it open. CONTROL=1: there is no reader.
"""

import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    own, bound = c.mount() / "f", c.root / "bound"
    c.run("put", "-", "/f", data=b"first\n"), bound.touch()
    given(subprocess.run(["mount", "--bind", own, bound]).returncode == 0, "no bind mount")
    try:
        with open(os.devnull if os.environ.get("CONTROL") else bound):
            done = subprocess.run(["sh", "-c", 'echo more >> "$0"', bound], capture_output=True, text=True)
        promise(done.returncode == 0, done.stderr.strip())
    finally:
        subprocess.run(["umount", "-l", bound])
