#!/usr/bin/env python3
"""A limit: `fstat` gives ESTALE to an idle reader of a rewritten file that also opens its name again, since `tail -F` needs that error.

Until then the reader sees the length of its own version, and it still reads that version afterwards.
"""

import errno
import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    here, there = c.mount() / "f", c.mount() / "f"
    there.write_bytes(b"old")
    with here.open("rb") as reader:
        there.write_bytes(b"newer")
        for _ in range(30):
            try:
                promise(os.fstat(reader.fileno()).st_size == len(b"old"), "fstat shows another version")
            except OSError as error:
                promise(error.errno == errno.ESTALE, f"fstat gave {error}")
                break
            here.read_bytes(), time.sleep(0.7)
        else:
            promise(False, "fstat never gave the error that makes `tail -F` open the name again")
        promise(os.pread(reader.fileno(), 10, 0) == b"old", "the reader has lost its version")
