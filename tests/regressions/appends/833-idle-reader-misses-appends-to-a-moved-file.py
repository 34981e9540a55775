#!/usr/bin/env python3
"""Owed (M7): a reader follows appends to its file, whatever becomes of the name.

Instead one that makes no call until the move has left the history gets a false end of the file.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8, "--retention", "5s") as c:
    here, there = c.mount(), c.mount()
    (there / "log").write_bytes(b"first")
    fd = os.open(here / "log", os.O_RDONLY)
    given(os.pread(fd, 99, 0) == b"first", "the first read went wrong")
    os.rename(there / "log", there / "moved")
    # Nothing shows when the history is pruned. If that is late, the script passes.
    time.sleep(20)
    with open(there / "moved", "ab") as file:
        file.write(b" second")
    promise(within(10, lambda: os.pread(fd, 99, 0) == b"first second"), "the reader never gets the append")
