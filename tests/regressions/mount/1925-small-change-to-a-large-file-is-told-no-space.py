"""E3, M15, and semantics.md: `write` gives ENOSPC "if the region has no room for what the file has yet to save", and a
change of a file of 4 MiB or more stores only the spans that changed.

A sparse file of 64 GiB is saved in an almost empty cluster of 4 GiB. A write of 4 KiB into it gives ENOSPC, because the
mount asks for room for the file's whole length.

CONTROL=1: the file is 64 MiB long.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path = c.mount() / "image"
    with open(path, "wb") as file:
        file.truncate(64 << (20 if os.environ.get("CONTROL") else 30))
    try:
        for offset in (0, 1 << 20, 2 << 20):
            with open(path, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"x" * 4096, offset)
            time.sleep(2)
    except OSError as error:
        promise(False, f"a change of 4 KiB in an empty cluster gives: {error}")
