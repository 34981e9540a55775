"""Owed (W1, W9, P6): once a move into a quota has returned, every save in the moved tree is checked against that quota.

Instead, a leader that has just started confirms the repeat of such a move before the quota's label has reached the bottom of the
tree. A file of ten times the quota is then saved there. CONTROL=1 restarts nothing.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import Cluster, promise

DEEP, LIMIT = "/d" * 600, 100_000

with (
    Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 16) as c,
    ThreadPoolExecutor() as pool,
):
    options = {"cluster": str(c.dir / "cluster.toml"), "auto_mkdir": False, "skip_instance_cache": True, "timeout": 120}
    mover, looker = (fsspec.filesystem("tidewater", **options) for _ in range(2))
    c.run("mkdir", "/q")
    c.run("quota", "set", "/q", "--bytes", LIMIT)

    def move_and_save(tree):
        mover.rename(tree, f"/q{tree}")
        with contextlib.suppress(OSError):
            mover.pipe_file(f"/q{tree}{DEEP}/f", bytes(10 * LIMIT))

    for tree in "/one", "/two", "/three":
        c.run("mkdir", "-p", tree + DEEP)
        job = pool.submit(move_and_save, tree)
        while not job.done() and looker.exists(tree):
            pass
        if not os.environ.get("CONTROL"):
            c.kill("east-meta-1")
            c.start("east-meta-1")
        job.result()
        promise(not looker.exists(f"/q{tree}{DEEP}/f"), "after the move had returned, ten times the quota was saved")
