"""Owed (P1, P2, P8): `fs.touch(path, truncate=False)` never takes bytes away, and the mapper's `setdefault` never replaces a value. If either races with a save
of that name, then in either order the name ends with the saved bytes.

Instead both look whether the name is free, and then save with mode `w`. A file that is confirmed in between is replaced. In the control the calls take turns.
"""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c, ThreadPoolExecutor(1) as other:
    fs, lost, end = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), {}, time.monotonic() + 45
    mapper = fs.get_mapper("/d", create=True)

    def touch(name):
        with contextlib.suppress(NotImplementedError):
            fs.touch(f"/d/{name}", truncate=False)

    def setdefault(name):
        mapper.setdefault(name, b"")

    for n in range(200):
        for call in touch, setdefault:
            name = f"{call.__name__}-{n}"
            racing = other.submit(call, name)
            racing.result() if CONTROL else time.sleep(random.random() * 0.001)
            fs.pipe_file(f"/d/{name}", b"result")
            racing.result()
            if fs.cat_file(f"/d/{name}") != b"result":
                lost.setdefault(call.__name__, n)
        if len(lost) == 2 or time.monotonic() > end:
            break
    promise(not lost, f"a confirmed file was emptied, by these calls in these rounds: {lost}")
