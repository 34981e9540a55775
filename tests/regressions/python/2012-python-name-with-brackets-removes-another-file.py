"""Owed (P8, E3): a removal through pyarrow or a mapper removes the file that it names. Neither has patterns.

Instead the name is taken for a pattern, so removing `part[1]` succeeds, leaves it, and removes `part1`. A mapper also reads the other file's bytes.
"""

import os

import fsspec
from pyarrow.fs import FSSpecHandler, PyFileSystem
from rig import Cluster, promise

NAME = "part(1)" if os.environ.get("CONTROL") == "1" else "part[1]"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs, wrong = fsspec.filesystem("tidewater", cluster=c.dir / "cluster.toml"), []
    mapper = fs.get_mapper("/data")
    for way, remove in (
        ("pyarrow", lambda: PyFileSystem(FSSpecHandler(fs)).delete_file(f"/data/{NAME}")),
        ("the mapper", lambda: mapper.pop(NAME)),
    ):
        for name in (NAME, "part1"):
            fs.pipe_file(f"/data/{name}", name.encode())
        value = remove()
        if (left := fs.ls("/data", detail=False)) != ["/data/part1"]:
            wrong.append(f"removing {NAME} by {way} gave {value} and left {left}")
    promise(not wrong, "; ".join(wrong))
