#!/usr/bin/env python3
"""Owed (M2): a program that is no filter leaves the last version when SIGPIPE ends it.

Instead its half file was saved if its standard streams were pipes, and it had written about as much elsewhere.
"""
from rig import *

BEGINS = "import os, signal, socket; signal.signal(signal.SIGPIPE, signal.SIG_DFL); f = os.open('f', os.O_WRONLY | os.O_TRUNC)\n"
WAYS = {
    "it is sent the signal": "os.write(f, b'half'), os.write(1, b'ready'), os.kill(os.getpid(), signal.SIGPIPE)",
    "a socket breaks": "a, b = socket.socketpair(); os.write(f, b'half'), os.write(a.fileno(), b'half'), b.close(), os.write(a.fileno(), b'rest')",
    "it has read nothing": "while True: os.write(f, b'half' * 999), os.write(1, b'step' * 999)",
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, wrong = c.mount("east", "--spool", c.root), []
    for name, way in WAYS.items():
        (mount / "f").write_text("old")
        subprocess.run(["bash", "-c", 'echo | "$0" -c "$1" | head -c 600000 > /dev/null', sys.executable, BEGINS + way], cwd=mount)
        wrong += [] if c.run("cat", "/f") == b"old" else [name]
    promise(not wrong, f"half a file was saved where {wrong}")
