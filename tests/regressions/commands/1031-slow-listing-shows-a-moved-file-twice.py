#!/usr/bin/env python3
"""Owed (P2a, D1): a listing on a mount is of one instant, so it shows a file that is being renamed exactly once, or fails.

One that outlasted the retention period went on in a new snapshot, and showed the file twice or not at all.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1, "--retention", "1s") as c:
    local = c.root / "data"
    local.mkdir()
    for name in ["a-rises", "z-falls", *(f"m{n:04}" for n in range(2500))]:
        (local / name).touch()
    c.run("put", "-r", local, "/data")

    with os.scandir(c.mount() / "data") as entries, contextlib.suppress(OSError):
        names = [next(entries).name]
        c.run("mv", "/data/a-rises", "/data/z-rises"), c.run("mv", "/data/z-falls", "/data/a-falls")
        time.sleep(6)
        moved = [name for name in names + [entry.name for entry in entries] if name[0] != "m"]
        promise(moved == ["a-rises", "z-falls"], f"the listing has {moved}")
    print("held")
