"""Owed (Y4: calls "raise when they cannot know, through mappers and caches too").

Instead, in an outage `getitems(on_error="omit")` of a cache's mapper gives no keys, as if they were missing. Zarr 2 reads chunks so.

With CONTROL=1 there is no cache.
"""

import contextlib
import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")).pipe_file("/array/0.0", b"chunk")
    fs, silent = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), timeout=1), []
    c.kill(*(node["name"] for node in c.nodes() if "meta" in node["name"]))
    for kind in "simplecache", "filecache", "blockcache":
        cache = fs if CONTROL else fsspec.filesystem(kind, fs=fs, cache_storage=str(c.root / kind))
        with contextlib.suppress(OSError):
            if cache.get_mapper("/array").getitems(["0.0"], on_error="omit") == {}:
                silent.append(kind)
    promise(not silent, f"an outage looks like a missing key through {silent}")
