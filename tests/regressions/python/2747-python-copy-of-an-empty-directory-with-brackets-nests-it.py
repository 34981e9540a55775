"""Owed (P8; python.md): a path that exists letter for letter is no pattern.

Instead `copy` and `get` of the empty directory `run[1]` to `t` make `t/run[1]`.

CONTROL=1: its name has no brackets.
"""

import os

import fsspec
from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    os.environ.update(c.env())
    fs, name = fsspec.filesystem("tidewater"), "/run1" if os.environ.get("CONTROL") == "1" else "/run[1]"
    fs.mkdir(name), fs.copy(name, "/t", recursive=True)
    promise(not fs.ls("/t"), f"the copy of an empty directory holds {fs.ls('/t', detail=False)}")
