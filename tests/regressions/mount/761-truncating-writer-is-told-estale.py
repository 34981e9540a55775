#!/usr/bin/env python3
"""Owed (M5): the first save after O_TRUNC does not fail with ESTALE, whatever others have saved since the open. On a local disk it succeeds too.

Instead: since the fix of 314 it fails if another has appended to the file meanwhile. That keeps the appended bytes, which is the greater promise.
But `job > f` exits with 0 and its output is not saved, since no shell checks a close.
"""
import subprocess, sys
from rig import Cluster, promise

WRITER = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC); print(flush=True); input()
os.write(fd, b"the result\\n"); os.close(fd)"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b, pipe = c.mount(), c.mount(), subprocess.PIPE
    c.run("put", "-", "/f", data=b"old\n")
    writer = subprocess.Popen([sys.executable, "-c", WRITER, a / "f"], stdin=pipe, stdout=pipe, stderr=pipe)
    writer.stdout.readline()
    subprocess.run(["sh", "-c", "echo a line >> $0", b / "f"], check=True)
    said, left = writer.communicate(b"\n")[1].decode().strip().rpartition("\n")[2], c.run("cat", "/f")
    promise(writer.returncode == 0 and left.startswith(b"the result\n"), f"the truncating writer got {said!r}, and the file holds {left}")
    print("ok")
