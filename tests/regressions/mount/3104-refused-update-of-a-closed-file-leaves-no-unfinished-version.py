#!/usr/bin/env python3
"""Owed (E6; history.md): the exact bytes of a refused save become an unfinished version, which is root's if it holds bytes that its writer may not read.

Instead an update in place of a large file was dropped, if the owner had closed the file to its writer meanwhile.
CONTROL=1: the writer may still read the file.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

OLD = b"o" * (5 << 20)
WRITER = """
import os, sys
os.setgid(1002), os.setuid(1002)
fd = os.open("f", os.O_RDWR)
os.pwrite(fd, b"new", 10)
print(flush=True), input()
os.close(fd)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1002:1002", c.root / "user.toml")
    c.run("put", "-", "/f", data=OLD), c.run("chmod", "666", "/f"), c.run("chmod", "777", "/")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=c.mount(), stdin=-1, stdout=-1, stderr=-1)
    given(writer.stdout.readline(), "the writer failed")
    c.run("chmod", "644" if os.environ.get("CONTROL") else "600", "/f")
    given(b"PermissionError" in writer.communicate(b"\n")[1], "the save was not refused")
    is_kept = within(40, lambda: c.attempt("cat", "--unfinished", "/f").stdout == OLD[:10] + b"new" + OLD[13:])
    promise(is_kept, "there is no unfinished version")
    as_writer = c.attempt("cat", "--unfinished", "/f", "--cluster", c.root / "user.toml")
    promise(os.environ.get("CONTROL") or not as_writer.stdout, "the writer can read a file that is closed to it")
    print("held")
