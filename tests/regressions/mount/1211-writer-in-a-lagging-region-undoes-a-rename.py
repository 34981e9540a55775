#!/usr/bin/env python3
"""Owed (E4, P1): a rename that ends with ETIMEDOUT happens wholly or not at all.

A truncating writer's save looks whether the name still holds its file. In the cut that look was answered from before the rename.
If the cut ended while the bytes were being stored, the save overwrote the moved file.
"""
from rig import *

WRITER = """import os
fd = os.open("file", os.O_WRONLY | os.O_TRUNC)
os.write(fd, bytes(8000)), print(flush=True), input()
try:
    os.rename("other", "file"), print(flush=True)
except OSError as error:
    print(error.strerror, flush=True)
input(), os.close(fd)"""

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1, "--rtt", 600) as c:
    west, storage = c.mount("west", "--timeout", "12s", "--spool", c.root), [it["pid"] for it in c.nodes(role="storage")]
    c.run("put", "-", "/other", data=b"other"), (west / "file").write_bytes(bytes(4000))
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=west, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    writer.stdout.readline(), os.write(writer.stdin.fileno(), b"\n")
    deadline = time.monotonic() + 60
    while not c.attempt("stat", "/other").returncode:
        given(time.monotonic() < deadline, "the rename does not arrive")
    c.dev("cut", "west")
    said = writer.stdout.readline()
    for pid in storage:
        os.kill(pid, signal.SIGSTOP)
    os.write(writer.stdin.fileno(), b"\n"), time.sleep(0.5), c.dev("heal")
    given(within(60, lambda: not c.attempt("sync", region="west").returncode), "the outage does not end")
    for pid in storage:
        os.kill(pid, signal.SIGCONT)
    writer.communicate(timeout=120)
    promise((left := c.run("cat", "/file")) == b"other", f"after the rename gave {said} the name holds {left[:20]}")
    print("held")
