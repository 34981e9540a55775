#!/usr/bin/env python3
"""Owed: a redirection saves no empty file ahead of the output.

Instead it does if its process has more descriptors than the mount looks at, since one of them might be from another open of the file.
"""
import subprocess, sys
from rig import Cluster, promise

WRITER = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
others = [os.open("/dev/null", os.O_RDONLY) for _ in range(1500)]
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.dup2(fd, 1), os.close(fd), print(file=sys.stderr, flush=True), input(), os.write(1, b"half"), os.kill(os.getpid(), 9)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("put", "-", "/f", data=b"old")
    writer = subprocess.Popen([sys.executable, "-c", WRITER, c.mount() / "f"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    writer.stderr.readline()
    promise((saved := c.run("cat", "/f")) == b"old", f"before the first write the file holds {saved}")
    writer.communicate(b"\n")
    saved = c.run("cat", "/f")
    promise(saved == b"half", f"the file holds {saved}")
