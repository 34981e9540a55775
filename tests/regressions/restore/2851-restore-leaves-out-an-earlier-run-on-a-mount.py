#!/usr/bin/env python3
"""Owed (H1): `restore` brings back all that a directory held when its removal began, however many runs that took.

Instead: on a mount, two runs over 30 s apart count as two removals. It names what the first took, and exits with 1.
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
    given(len(os.listdir(top)) == 1, "the first run did not take one file")
    time.sleep(0 if os.environ.get("CONTROL") == "1" else 32)
    shutil.rmtree(top)
    code = c.attempt("restore", "/d").returncode
    promise(code == 0 and len(os.listdir(top)) == 2, f"restore exited with {code}, and brought back {os.listdir(top)}")
