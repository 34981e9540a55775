"""Owed (Y9; python.md: "Writes through that raise `PermissionError`"): a call that is given `at` changes nothing. `open(..., "w", at=)` and `copy(..., at=)` refuse.

Instead `pipe_file`, `pipe`, `write_bytes` and `put` drop `at`, and replace the present file. The control gives the time by `fs.at`.
"""

import contextlib
import os
from datetime import datetime

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    fs.pipe_file("/result", b"good")
    with contextlib.suppress(PermissionError, TypeError, ValueError):
        fs.at(datetime.now()).pipe_file("/result", b"bad") if CONTROL else fs.pipe_file(
            "/result", b"bad", at=datetime.now()
        )
    promise(fs.cat_file("/result") == b"good", "a write with `at` has replaced the present file")
