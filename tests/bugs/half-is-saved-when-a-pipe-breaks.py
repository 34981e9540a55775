#!/usr/bin/env python3
"""Owed (M2): a program that is no filter leaves the last version when SIGPIPE ends it.

Instead its half file is saved if it converts its input, and prints a report of each piece that is about as long.
"""
from rig import *

CONVERTS = """import os, signal
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
f = os.open('f', os.O_WRONLY | os.O_TRUNC)
while piece := os.read(0, 4096): os.write(f, piece[::-1]), os.write(1, b'.' * len(piece))"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount("east", "--spool", c.root)
    (mount / "f").write_text("whole")
    subprocess.run(["bash", "-c", 'seq 9999999 | "$0" -c "$1" | head -c 600000 > /dev/null', sys.executable, CONVERTS], cwd=mount)
    promise(c.run("cat", "/f") == b"whole", "half a file was saved")
