#!/usr/bin/env python3
"""Owed (V1, P8, E3): `link` gives a new name to whatever its source has at one instant, through every client.

Instead: a file is replaced by rename about 30 times a second in the primary. On a mount 100 ms away, `ln` of it always ends in
ESTALE, though the name never lacks a file. `tidewater ln` succeeds. CONTROL=1 leaves the file alone.
"""

import os
import threading
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 100) as c:
    c.run("mkdir", "/job", "/kept"), c.run("put", "-", "/job/state", data=b"0"), c.run("sync", region="west")
    east, west = c.mount(), c.mount("west")
    done, versions, errors = threading.Event(), [], []

    def replace() -> None:
        while not done.wait(0.02):
            (east / "job/tmp").write_text(str(len(versions)))
            (east / "job/tmp").rename(east / ("job/other" if os.environ.get("CONTROL") == "1" else "job/state"))
            versions.append(time.monotonic())

    (writer := threading.Thread(target=replace)).start()
    try:
        given(within(20, lambda: len(versions) > 10), "nothing is replaced")
        for number in range(8):
            try:
                os.link(west / "job/state", west / f"kept/{number}")
            except OSError as error:
                errors.append(error.strerror)
    finally:
        done.set(), writer.join()
    promise(not errors, f"{len(errors)} of 8 links failed: {set(errors)}")
    print("held")
