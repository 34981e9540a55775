"""Owed (W1, W9; quotas.md: "A quota limits the bytes and the files below a directory, for every writer"): a write must fit in all the quotas above it.

Instead, for a moment after a tree's move into a quota has returned, saves deep in that tree are not checked at all, whatever their size.
"""

import contextlib
import os
import time

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
DEEP, LIMIT = "/d" * 100, 100_000

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 16) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), auto_mkdir=False)
    fs.mkdir("/q"), c.run("quota", "set", "/q", "--bytes", LIMIT)
    for n in range(5):
        fs.makedirs(f"/tree{n}{DEEP}")
        fs.rename(f"/tree{n}", f"/q/tree{n}")
        time.sleep(5 if CONTROL else 0)
        with contextlib.suppress(OSError):
            fs.pipe_file(f"/q/tree{n}{DEEP}/f", b"x" * 10 * LIMIT)
        given(within(30, lambda: not c.json("quota", "list")[0]["counting"]), "it is still counting")
        promise(
            fs.du("/q") <= LIMIT,
            f"a file that was opened after the move had returned has taken a quota of {LIMIT} bytes to {fs.du('/q')}",
        )
    print("held")
