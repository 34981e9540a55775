"""Owed (P3, P8, Y2): reading a file gives exactly the bytes of one saved version, through every client.

Instead a file that was partly read through fsspec's `blockcache`, and then replaced, reads as the old version's head and the new one's rest.
"""

import itertools
import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
OLD, NEW = b"o" * 20_000_000, b"n" * 20_000_000

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    cached = fsspec.filesystem(
        "blockcache",
        target_protocol="tidewater",
        target_options={"cluster": str(c.dir / "cluster.toml")},
        cache_storage=str(c.root / "cache"),
    )
    c.run("put", "-", "/f", data=OLD)
    try:
        with cached.open("/f") as file:
            file.read(10)
        if not CONTROL:
            c.run("put", "--replace", "-", "/f", data=NEW)
        with cached.open("/f") as file:
            found = file.read()
    except (OSError, NotImplementedError, ValueError) as error:
        print("it is refused:", repr(error))
    else:
        promise(
            found in (OLD, NEW),
            f"one read gave {[(chr(byte), len(list(run))) for byte, run in itertools.groupby(found)]}",
        )
    print("held")
