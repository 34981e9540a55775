#!/usr/bin/env python3
"""Owed (P6: pausing a node changes no answer into a wrong one; V2: `st_nlink` counts the names; Q1): `stat` of a file with five names says 5.

Instead: while any process has the file open on that mount, a count that takes over a second is given up, and `stat` succeeds with 2.

CONTROL=1 pauses the same nodes while nobody has the file open.
"""

import os
import signal
import threading
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 6, "--storage-nodes", 3, "--shards", 8) as c:
    m = c.mount()
    c.run("mkdir", *(f"/d{n}" for n in range(12)))
    paths = []
    for n in range(12):
        c.run("put", "-", f"/d{n}/f{n}", data=b"x")
        for other in range(1, 5):
            c.run("ln", f"/d{n}/f{n}", f"/d{(n + other) % 12}/f{n}")
        paths.append(m / f"d{(n + 1) % 12}/f{n}")
    readers, counts, done = [] if CONTROL else [open(it) for it in paths], set(), threading.Event()

    def look(path):
        while not done.wait(0.05):
            counts.add(os.stat(path).st_nlink)

    lookers = [threading.Thread(target=look, args=[it], daemon=True) for it in paths]
    for it in lookers:
        it.start()
    nodes = c.nodes(role="meta")
    for paused in [[it] for it in nodes] + [nodes[:2], nodes[3:5]]:
        for number, rest in (signal.SIGSTOP, 3), (signal.SIGCONT, 0):
            for it in paused:
                os.kill(it["pid"], number)
            time.sleep(rest)
        c.run("admin", "wait-healthy")
        if counts != {5}:
            break
    done.set()
    for it in lookers:
        it.join()
    names = [it["name"] for it in paused]
    promise(counts == {5}, f"with {names} paused for 3 s, stat gave st_nlink {counts - {5}} for a file with 5 names")
