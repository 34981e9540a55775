#!/usr/bin/env python3
"""Owed (W2, M5): only a write that does not fit is refused, and all of a log's lines arrive.

Instead, while a file whose write got EDQUOT is still open, its bytes go on counting, though they will not be saved. So the log loses the very lines
that tell of the error, in a quota that is empty.

CONTROL=1: the refused file is closed first.
"""

import contextlib
import os
import time

from rig import Cluster, given, promise

REPORT = b"a line of the traceback\n" * 200

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/team"), c.run("quota", "set", "/team", "--bytes", 1_000_000)
    team = c.mount() / "team"
    log, result = (
        os.open(team / name, os.O_WRONLY | os.O_CREAT | flag) for name, flag in [("log", os.O_APPEND), ("result", 0)]
    )
    with contextlib.suppress(OSError):
        for _ in range(1000):
            os.write(result, bytes(4096))
        given(False, "no write was refused")
    if os.environ.get("CONTROL") == "1":
        with contextlib.suppress(OSError):
            os.close(result)
    time.sleep(3)
    try:
        os.write(log, REPORT), os.close(log)
    except OSError as error:
        promise(
            False,
            f"{len(REPORT)} bytes for the log got {error}, with {c.json('quota', 'list')[0]['bytes']} of 1000000 used",
        )
    print("held")
