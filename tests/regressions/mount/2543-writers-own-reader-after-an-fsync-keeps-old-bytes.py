"""Owed (M8, D2; semantics.md: a writer's and its descendants' "opens share one file"): a process reads what it has itself written, through any of its descriptors.

Instead a read-only open that the writer makes just after an `fsync` gets the saved version. It misses unsaved appends, and after one write in place it has the old
bytes for good, whatever is synced. The control opens the reader just before the `fsync`.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path = c.mount() / "store"
    writer = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    os.write(writer, b"count=0;")
    reader = os.open(path, os.O_RDONLY) if CONTROL else None
    os.fsync(writer)
    reader = reader or os.open(path, os.O_RDONLY)
    os.write(writer, b"record")
    seen = [os.pread(reader, 99, 0)]
    os.pwrite(writer, b"count=1;", 0)
    os.fsync(writer)
    seen.append(os.pread(reader, 99, 0))
    promise(
        seen == [b"count=0;record", b"count=1;record"],
        f"after its own append, and after its own update and fsync, the process read {seen}",
    )
