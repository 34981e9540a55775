"""Owed (Y8, P1): an append is saved after whatever others have appended, and takes nothing away.

Instead, one through fsspec's `filecache` replaces the file by the cache's old copy and the new line. CONTROL=1 appends past the cache.
"""

import contextlib
import os

import fsspec
from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    cached = fsspec.filesystem("filecache", fs=fs, cache_storage=str(c.root / "cache"))
    fs.pipe_file("/log", b"first\n")
    with cached.open("/log", "rb") as file:
        file.read()
    with fs.open("/log", "ab") as file:
        file.write(b"second\n")
    # To refuse the append would keep the promise too.
    with contextlib.suppress(OSError, ValueError, NotImplementedError):
        with (fs if os.environ.get("CONTROL") else cached).open("/log", "ab") as file:
            file.write(b"third\n")
    promise(b"second\n" in (log := c.run("cat", "/log")), f"a saved line has gone: the file has {log}")
