"""Owed (Y10, F1): outside the primary, `cp_file` and `rm` catch up with the primary first.

Instead a client that was idle during `admin move-primary` still takes its region for the primary, and its first call afterwards does not catch up.
The copy saves a version that had been replaced before the call, and `rm` of a pattern leaves a file. Both succeed.
"""

import os
import time

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16, "--rtt", 300) as c:
    # Each timeout makes a client of its own.
    copier, remover, west = (
        fsspec.filesystem("tidewater", cluster=c.dir / "cluster.toml", region=region, timeout=30 + n)
        for n, region in enumerate(["east", "east", "west"])
    )
    copier.pipe_file("/data/model", b"old")
    remover.pipe_file("/data/1.tmp", b"")
    c.run("admin", "move-primary", "west")
    c.run("admin", "wait-healthy", "--timeout", "60s", region="west")
    time.sleep(10)
    if CONTROL:
        copier.exists("/"), remover.exists("/")
    wrong = []

    west.pipe_file("/data/model", b"new")
    copier.cp_file("/data/model", "/data/backup")
    if (saved := west.cat("/data/backup")) != b"new":
        wrong.append(f"the copy has {saved}")

    west.pipe_file("/data/2.tmp", b"")
    remover.rm("/data/*.tmp")
    if left := west.glob("/data/*.tmp"):
        wrong.append(f"rm left {left}")
    promise(not wrong, "; ".join(wrong))
