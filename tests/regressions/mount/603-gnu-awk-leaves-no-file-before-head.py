#!/usr/bin/env python3
"""Owed (semantics.md, rule 2): `a | awk '{ print > "f"; print }' | head` leaves `f`, also with GNU awk.

Instead it left nothing, since that ignores SIGPIPE and later sends it to itself. A script with its name and calls stands in for it.
"""
from rig import *

GNU_AWK = """import os, signal, sys
with open('/proc/self/comm', 'w') as name: name.write(sys.argv[1])
f = os.open('f', os.O_WRONLY | os.O_TRUNC)
try:
    while piece := os.read(0, 4096): os.write(f, piece), os.write(1, piece)
except BrokenPipeError:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL), os.kill(os.getpid(), signal.SIGPIPE)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount("east", "--spool", c.root)
    for name in "awk", "gawk":
        (mount / "f").write_text("old")
        subprocess.run(["bash", "-c", 'seq 9999999 | "$0" -c "$1" "$2" | head -c 600000 > /dev/null', sys.executable, GNU_AWK, name], cwd=mount)
        promise(c.run("cat", "/f").startswith(b"1\n2\n"), f"{name} left the last version")
