"""Owed (Y7; python.md: `write_dataset` "takes part in its caller's transaction").

Instead, through fsspec's `DirFileSystem` or pyarrow's `SubTreeFileSystem`, which only add a prefix, its files are saved though the
block raises. A single file through either is discarded.

With CONTROL=1 there is no wrapper.
"""

import contextlib
import os

import fsspec
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    wrappers = {
        "dir": fsspec.filesystem("dir", path="/out", fs=fs),
        "subtree": pa.fs.SubTreeFileSystem("/out", pa.fs.PyFileSystem(pa.fs.FSSpecHandler(fs))),
    }
    for name, wrapper in wrappers.items():
        with contextlib.suppress(KeyError, OSError), fs.transaction:
            path, target = (f"/out/{name}", fs) if CONTROL else (name, wrapper)
            ds.write_dataset(pa.table({"day": [1, 2]}), path, filesystem=target, format="parquet")
            raise KeyError
    promise(not (saved := fs.find("/out")), f"failed transactions have saved {saved}")
