"""M7, D2, and semantics.md: "A removed version keeps its space while any client has it open", and a file that is being
written and is removed by the same mount behaves "as on a local disk".

A program writes a scratch file, calls `fsync`, removes the name and keeps the descriptor. Once the retention period has
passed, the bytes are purged, and a read through the descriptor gives EIO. Nothing is stopped or cut off.

CONTROL=1: five seconds pass between the `fsync` and the removal.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16, "--retention", "10s") as c:
    mount, data, files = c.mount(), os.urandom(300_000), []
    for name in "abc":
        files.append(os.open(mount / name, os.O_RDWR | os.O_CREAT | os.O_EXCL))
        os.write(files[-1], data)
        os.fsync(files[-1])
        if os.environ.get("CONTROL"):
            time.sleep(5)
        os.unlink(mount / name)
    time.sleep(35)
    for file in files:
        try:
            promise(os.pread(file, len(data), 0) == data, "an open file has other bytes than were written")
        except OSError as error:
            promise(False, f"a file that has been open all along cannot be read: {error}")
