#!/usr/bin/env python3
"""P2: all creates, removes and moves fit one order that respects real time, however far their region is behind.

Each system call here is made in the west, right after a move has returned in the east. There is no fault. The kernel's
lookups for it come from the west's past, so it is told a no that had not been true since before it began.
"""
from rig import *

CALLS = {
    "unlink": lambda top: os.unlink(top / "d/f"),
    "mkdir": lambda top: os.mkdir(top / "d/new"),
    "open": lambda top: (top / "d/new").write_text("x"),
    "rename": lambda top: os.rename(top / "d/f", top / "g"),
    "mkdir-of-the-old-name": lambda top: os.mkdir(top / "stage"),
    "O_EXCL-of-the-old-name": lambda top: (top / "stage").touch(exist_ok=False),
}

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    east, west, wrong = c.mount("east"), c.mount("west"), []
    for name, call in CALLS.items():
        (east / name / "stage").mkdir(parents=True), (east / name / "stage/f").write_text("x")
        c.run("sync", region="west")
        (east / name / "stage").rename(east / name / "d")
        try:
            call(west / name)
        except OSError as error:
            wrong.append(f"{name}: {error.strerror}")
    promise(not wrong, "; ".join(wrong))
    print("held")
