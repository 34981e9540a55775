#!/usr/bin/env python3
"""Owed (M1, POSIX): an `fsync` that returns 0 has saved what its caller wrote to the file, through whichever descriptor.

Instead one through a descriptor that was opened earlier, and only to read, saved nothing.
"""
from rig import *

WRITER = """import os, sys
reader = os.open(sys.argv[1], os.O_RDONLY)
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b"new"), os.fsync(reader), os.kill(os.getpid(), 9)"""
STRANGER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b'half'), print(flush=True), input()"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    (path := c.mount() / "f").write_text("old")
    given(subprocess.run([sys.executable, "-c", WRITER, path]).returncode == -9, "the writer failed")
    promise(c.run("cat", "/f") == b"new", "fsync returned 0, and a kill lost the bytes")
    with open(path) as reader, subprocess.Popen([sys.executable, "-c", STRANGER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as stranger:
        given(stranger.stdout.readline(), "the stranger failed")
        os.fsync(reader), stranger.kill(), stranger.wait()
    promise(c.run("cat", "/f") == b"new", "a reader's fsync saved half of a stranger's file")
