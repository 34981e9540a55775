"""L3, V2: "A read-only descriptor that cannot follow is refused the lock, with EBADF or ESTALE, and never shows old bytes
under it", and the names of a file have one lock.

A reader has a file open. Another mount moves it by `link` and `unlink`, and updates it under its lock. The reader is then
granted that lock, and reads the bytes from before the update.

CONTROL=1: the file is moved by `rename`.
"""

import fcntl
import os

from rig import Cluster, leave, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there = c.mount(), c.mount()
    (there / "a").write_bytes(b"old")
    reader = os.open(here / "a", os.O_RDONLY)
    if os.environ.get("CONTROL"):
        os.rename(there / "a", there / "b")
    else:
        os.link(there / "a", there / "b")
        os.unlink(there / "a")
    with open(there / "b", "r+b", buffering=0) as writer:
        fcntl.flock(writer, fcntl.LOCK_EX)
        writer.write(b"new")
    try:
        fcntl.flock(reader, fcntl.LOCK_EX)
    except OSError as error:
        leave(0, f"the lock is refused: {error}")
    promise(
        os.pread(reader, 3, 0) == b"new",
        "the lock is granted, and its holder reads the bytes from before the last holder's update",
    )
