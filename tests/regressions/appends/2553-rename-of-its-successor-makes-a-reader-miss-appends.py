"""Owed (M7, M23, M10): a reader follows appends to its version, whatever becomes of the name.

Instead, if another mount rotates the file just after the open, and the reader's mount renames the new file of that name, the mount takes the reader's file for the one that it has moved.
The reader never sees another append. The control leaves the second rename out.
"""

import os

from rig import Cluster, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    own, other = c.mount(), c.mount()
    for n in range(10):
        (other / f"{n}").write_bytes(b"one\n")
        reader = os.open(own / f"{n}", os.O_RDONLY)
        os.rename(other / f"{n}", other / f"{n}.1")
        (other / f"{n}").write_bytes(b"new\n")
        if not CONTROL:
            os.rename(own / f"{n}", own / f"{n}.2")
        with open(other / f"{n}.1", "ab") as file:
            file.write(b"two\n")
        promise(
            within(15, lambda: os.pread(reader, 99, 0) == b"one\ntwo\n"),
            f"in round {n}, 15 s after an append, the reader has {os.pread(reader, 99, 0)}",
        )
