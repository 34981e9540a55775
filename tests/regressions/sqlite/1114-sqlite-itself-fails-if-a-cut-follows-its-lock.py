#!/usr/bin/env python3
"""Owed (P5a): reads go on in a region that is cut off, whenever the cut begins.

Real SQLite is held up between its shared lock and its `F_GETLK`, where it looks for the journal. It gave "disk I/O error".
"""
import threading
from concurrent.futures import ThreadPoolExecutor
from rig import Cluster, given, promise
from sqlite_rig import before, make, query

MODES = "ro", "rw"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c:
    east, west = c.mount(), c.mount("west", "--timeout", "10s")
    for mode in MODES:
        make(east / mode, "persist")
    c.run("sync", "--contents", region="west")
    locked, waiting = threading.Barrier(len(MODES), lambda: c.dev("cut", "west"), 120), {f"{west / mode}-journal" for mode in MODES}
    before("stat", lambda path: path in waiting and (locked.wait(), waiting.remove(path)))
    with ThreadPoolExecutor(len(MODES)) as pool:
        answers = list(pool.map(lambda mode: query(west / mode, mode), MODES))
    given(not waiting, "SQLite was not held up")
    promise(answers == [0, 0], f"the queries gave {answers}")
    print("ok")
