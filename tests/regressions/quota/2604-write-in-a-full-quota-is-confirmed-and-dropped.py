"""Owed (M1, M5, P7b): once `write` and `fsync` have returned 0, the file has those bytes. If another has changed it first, the save fails.

Instead, in a full quota, a write is dropped as needless if the version that its writer opened has the same bytes, though the file has had others
since. `write`, `fsync` and `close` all return 0.

CONTROL=1: the quota has room, and the `fsync` gives ESTALE.
"""

import os
import time

from rig import Cluster, leave, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    (there / "q").mkdir(), (there / "q/state").write_bytes(b"idle" + bytes(5000))
    writer = os.open(here / "q/state", os.O_WRONLY)
    with open(there / "q/state", "r+b") as other:
        other.write(b"busy")
    c.run("quota", "set", "/q", "--bytes", 1_000_000 if os.environ.get("CONTROL") == "1" else 6000)
    time.sleep(5)
    try:
        os.write(writer, b"idle"), os.fsync(writer), os.close(writer)
    except OSError as error:
        leave(0, f"held: {error}")
    state = c.run("cat", "/q/state")[:4]
    promise(
        state == b"idle", f"the last write of b'idle', its fsync and its close returned 0, and the file has {state}"
    )
