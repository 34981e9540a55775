"""Owed (S3, V7): after `sync --contents DIR`, the files below DIR can be read though the writing region's storage is gone.

The west's storage is down, so the sync of a directory waits. Its one file is a copy. That is moved within the directory by `ln` and `rm`,
and the old name's history is purged. The sync then exits with 0, though no byte of the file has left the east.

CONTROL=1 moves the file with `mv`.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise

with (
    Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--retention", "2s") as c,
    ThreadPoolExecutor() as pool,
):
    storage = lambda region: [it["name"] for it in c.nodes() if it["name"].startswith(f"{region}-stor")]
    c.run("mkdir", "/results")
    c.kill(*storage("west"))
    c.run("put", "-", "/scratch", data=(data := os.urandom(100_000)))
    c.run("cp", "/scratch", "/results/new")

    sync = pool.submit(c.attempt, "sync", "--contents", "/results", "--timeout", "35s")
    time.sleep(5)
    given(not sync.done(), "the sync did not wait")
    if os.environ.get("CONTROL") == "1":
        c.run("mv", "/results/new", "/results/final")
    else:
        c.run("ln", "/results/new", "/results/final"), c.run("rm", "/results/new")
    code = sync.result().returncode
    given(c.run("cat", "/results/final") == data and code in (0, 75), f"the sync exited with {code}")
    if code == 0:
        c.kill(*storage("east")), c.start(*storage("west"))
        read = c.attempt("cat", "/results/final", "--timeout", "10s", region="west")
        promise(
            read.stdout == data,
            "sync --contents /results exited with 0 while all of the west's storage was down. Without the east's, "
            f"cat exits with {read.returncode}: {read.stderr.decode().strip()}",
        )
