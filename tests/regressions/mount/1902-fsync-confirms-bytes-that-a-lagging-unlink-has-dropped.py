"""P1, M1, and semantics.md "link": once the old name of a linked file is removed, a descriptor either goes on under the
new name, or "its writes go on failing".

A program in west has a log open. East links the log to a second name, and west at once removes the first. The file
lives on, but each later write, fsync and close returns 0, and the bytes are saved nowhere.

CONTROL=1: two seconds pass between the link and the removal.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    east, west, lost = c.mount(), c.mount("west"), 0
    for number in range(5):
        file = os.open(west / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(file, b"one\n")
        os.fsync(file)
        os.link(east / "log", east / f"log.{number}")
        if os.environ.get("CONTROL"):
            time.sleep(2)
        os.unlink(west / "log")
        time.sleep(1)
        try:
            os.write(file, b"two\n")
            os.fsync(file)
            os.close(file)
        except OSError:
            continue
        lost += (east / f"log.{number}").read_bytes() != b"one\ntwo\n"
    promise(
        not lost,
        f"in {lost} of 5 files that still have a name, a line is missing whose write, fsync and close returned 0",
    )
