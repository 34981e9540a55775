#!/usr/bin/env python3
"""Owed (V3): a file that had several names can be changed again as soon as one is left.

Instead, after `tidewater ln` of a log that is being appended to, and the removal of that link, every save of the log waits for ten seconds.

CONTROL=1: the link is made on a mount.
"""

import contextlib
import os
import threading
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there, done = c.mount(), c.mount(), threading.Event()

    def append():
        with open(here / "log", "a") as log:
            log.write("a line\n")

    def job():
        while not done.is_set():
            with contextlib.suppress(PermissionError):
                append()

    append()
    (writer := threading.Thread(target=job, daemon=True)).start()
    took, links, deadline = 0, 0, time.monotonic() + 30
    while took < 7 and links < 200 and time.monotonic() < deadline:
        os.link(there / "log", there / "link") if CONTROL else c.run("ln", "/log", "/link")
        c.run("rm", "/link")
        began = time.monotonic()
        append()
        took, links = time.monotonic() - began, links + 1
    done.set(), writer.join()
    promise(took < 7, f"with link number {links} gone, an append of one line took {took:.1f} s")
    print(f"held for {links} links")
