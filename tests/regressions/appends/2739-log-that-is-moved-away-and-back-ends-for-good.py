#!/usr/bin/env python3
"""Owed (M3, M5): a log follows its file when that is moved, and all its lines arrive.

Instead, if another machine moves it away just before a save and back just after, the save gives ESTALE, and so does every later write.

CONTROL=1: each move is to a new name.
"""

import itertools
import os
import threading
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    east, west, done, failure = c.mount(), c.mount("west"), threading.Event(), None
    log = os.open(west / "log0", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b"a line\n"), os.fsync(log)

    def move():
        for old, new in itertools.pairwise(itertools.count() if CONTROL else itertools.cycle([0, 1])):
            os.rename(east / f"log{old}", east / f"log{new}")
            if done.wait(0.5 if CONTROL else 0):
                return

    (mover := threading.Thread(target=move, daemon=True)).start()
    deadline = time.monotonic() + 20
    try:
        while time.monotonic() < deadline:
            os.write(log, b"a line\n"), os.fsync(log)
    except OSError as error:
        failure = error
    done.set(), mover.join()
    try:
        os.write(log, b"the last line\n"), os.close(log)
    except OSError as error:
        promise(False, f"a save gave {failure}, and after the moves a write gives {error}")
    promise(not failure, f"a save gave {failure}")
    print("held")
