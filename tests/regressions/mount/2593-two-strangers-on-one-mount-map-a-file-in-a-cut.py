#!/usr/bin/env python3
"""Owed (M19): while a process has a writable shared mapping, no stranger on its mount gets one.

Instead: in an outage there is no claim in the cluster, and the mount does not keep them apart by itself.
"""

import os
import subprocess
import sys
from subprocess import PIPE

from rig import Cluster, given, promise, within

MAPPER = """
import mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
print(flush=True), input()
pages = mmap.mmap(fd, 0)
pages[:1] = b"1"
print("mapped", flush=True), input()
"""

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    path = c.mount("west", "--timeout", "5s") / "f"
    c.run("put", "-", "/f", data=b"000", region="west")
    mappers = [subprocess.Popen([sys.executable, "-c", MAPPER, path], stdin=PIPE, stdout=PIPE, bufsize=0) for _ in "12"]
    try:
        given(all(it.stdout.readline() for it in mappers), "the file could not be opened")
        if os.environ.get("CONTROL") != "1":
            c.dev("cut", "west")
            given(within(60, lambda: c.attempt("mkdir", "/d", region="west").returncode == 69), "the cut did not begin")
        said = [it.stdin.write(b"\n") and it.stdout.readline() for it in mappers]
        promise(not all(said), "both strangers have written to their mappings")
    finally:
        [it.kill() for it in mappers]
