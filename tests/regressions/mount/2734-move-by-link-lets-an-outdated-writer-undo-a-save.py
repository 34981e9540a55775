"""Owed (M5, P1): a save fails with ESTALE if another writer has changed the file.

Instead, a move by `link` and `unlink` on the writer's mount takes its descriptor to the newest version, whatever it had opened. Its next write
goes over the line that another machine has appended, and its close returns 0.

CONTROL=1: the move is a `rename`.
"""

import os

from rig import Cluster, leave, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    file = os.open(here / "part", os.O_WRONLY | os.O_CREAT)
    os.write(file, b"mine 1\n"), os.fsync(file)
    with open(there / "part", "ab") as other:
        other.write(b"theirs\n")
    if os.environ.get("CONTROL") == "1":
        os.rename(here / "part", here / "final")
    else:
        os.link(here / "part", here / "final"), os.unlink(here / "part")
    try:
        os.write(file, b"mine 2\n"), os.close(file)
    except OSError as error:
        leave(0, f"held: {error}")
    saved = c.run("cat", "/final")
    promise(b"theirs" in saved, f"every close returned 0, and the file has {saved}")
    print("held")
