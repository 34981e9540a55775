"""Owed (Y4, P3): an outage never looks like a missing key, through mappers and caches too.

Instead, with the storage nodes down, `getitems(keys, on_error="omit")` through `blockcache` leaves out a key that exists. Zarr 2
reads chunks in that way, and fills in what is left out.

With CONTROL=1 they stay up.
"""

import contextlib
import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), timeout=3)
    c.run("mkdir", "/array"), c.run("put", "-", "/array/0", data=os.urandom(100_000))
    if not CONTROL:
        c.kill(*(node["name"] for node in c.nodes() if "storage" in node["name"]))
    cache = fsspec.filesystem("blockcache", fs=fs, cache_storage=str(c.root / "cache"))
    with contextlib.suppress(BlockingIOError):
        promise(list(cache.get_mapper("/array").getitems(["0"], on_error="omit")) == ["0"], "the chunk is left out")
