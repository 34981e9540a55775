#!/usr/bin/env python3
"""With `O_APPEND` each save goes on the end of the current version, so that all machines' lines arrive.

Instead an appender that only appends gets `ESTALE`, and its line is never saved, if another process of its mount has shortened the log
through a descriptor with `O_APPEND`, and another mount appends before that is saved.
"""
import os, subprocess, sys
from rig import Cluster, given, promise

APPENDER = """
import os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True), input()
os.write(log, b"neighbour\\n"), os.close(log)
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    for attempt in range(5):  # the log's periodic save may come before the other mount's line
        name = f"log{attempt}"
        c.run("put", "-", f"/{name}", data=b"kept\ncut\n")
        pipe = subprocess.PIPE
        neighbour = subprocess.Popen([sys.executable, "-c", APPENDER, here / name], stdin=pipe, stdout=pipe, stderr=pipe)
        neighbour.stdout.readline()
        log = os.open(here / name, os.O_WRONLY | os.O_APPEND)
        os.ftruncate(log, len(b"kept\n"))
        with open(there / name, "ab") as other:
            other.write(b"other\n")
        said = neighbour.communicate(b"\n")[1].decode().strip().rpartition("\n")[2]
        try:
            os.close(log)
        except OSError:
            pass  # the truncation itself may be refused
        lines = c.run("cat", f"/{name}").split()
        given(b"other" in lines, f"the other mount's line is missing from {lines}")
        promise(neighbour.returncode == 0 and b"neighbour" in lines, f"the appender ended with {said!r}, and the log holds {lines}")
    print("ok")
