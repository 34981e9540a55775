#!/usr/bin/env python3
"""Owed (M13, E2): only a part of a failed stream is kept from being moved. A refused write changes nothing.

Instead, once a quota has refused the first write of `dd conv=notrunc`, the old file, which is whole and has none of dd's
bytes, can never be moved or linked by any machine. CONTROL=1 leaves out the dd.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("mkdir", "/q")
    c.run("put", "-", "/q/f", data=b"whole")
    c.run("quota", "set", "/q", "--bytes", 100)
    mount = c.mount()
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        dd = subprocess.run("dd if=/dev/urandom of=q/f bs=500 count=1 conv=notrunc".split(), cwd=mount, stderr=-1)
        given(b"quota" in dd.stderr, f"dd said {dd.stderr}")
    given(c.run("cat", "/q/f") == b"whole", "the file has changed")
    moved = c.attempt("mv", "/q/f", "/f")
    promise(moved.returncode == 0, f"the untouched file cannot be moved: {moved.stderr}")
    print("held")
