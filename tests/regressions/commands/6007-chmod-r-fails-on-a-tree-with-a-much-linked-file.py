"""Owed (Q2, V6): load alone gets no write left unknown, and a file may have 1,000 names.

A tree has 1,000 hard links of one file, as a tree that has been deduplicated does. One `chmod -R`, on a cluster with no other client
and no fault, fails with "unknown: the node is overloaded". Each name's change is a transaction on all the names. They queue for one
lock, expire there, and are sent again.

CONTROL=1 has 1,000 files of their own.
"""

# Needs 3 cores, since each of 1,000 changes rewrites 1,000 names.
import os
import shutil
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4) as c:
    source = c.root / "source"
    source.mkdir()
    (source / "first").write_bytes(b"some bytes")
    for number in range(999):
        directory = source / str(number % 200)
        directory.mkdir(exist_ok=True)
        (shutil.copy if os.environ.get("CONTROL") else os.link)(source / "first", directory / str(number))
    c.run("import", source, "/tree", "--timeout", "300s")
    began = time.monotonic()
    done = c.attempt("chmod", "-R", "750", "/tree")
    print(f"chmod -R exited with {done.returncode} after {time.monotonic() - began:.1f} s")
    promise(done.returncode == 0, done.stderr.decode().strip())
    print("the promise holds")
