#!/usr/bin/env python3
"""Owed (M7, D2): a reader keeps the version that it opened, whatever becomes of the name.

Instead: `fstat` gives ESTALE to an idle reader of a rewritten file that also opens its name again, since `tail -F` needs that error.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    here, there = c.mount() / "f", c.mount() / "f"
    there.write_bytes(b"old")
    with here.open("rb") as reader:
        if os.environ.get("CONTROL") != "1":
            there.write_bytes(b"newer")
        for _ in range(6):
            try:
                os.fstat(reader.fileno())
            except OSError as error:
                promise(False, f"fstat gave {error}")
            here.read_bytes(), time.sleep(0.7)
