#!/usr/bin/env python3
"""Owed (M8): of two strangers that truncate, the last to close wins.

Instead: it gets `ESTALE` if it is a stream, and a part of it was saved before the other closed.

With CONTROL=1 it has written nothing by then.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    here, there = c.mount() / "f", c.mount() / "f"
    fd = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.close(os.dup(fd))  # As a shell does.
    if first := b"" if os.environ.get("CONTROL") == "1" else b"first,":
        os.write(fd, first)
        given(within(60, lambda: there.exists() and there.read_bytes() == first), "the stream is not saved")
    there.write_bytes(b"the other's")
    try:
        os.write(fd, b"last"), os.close(fd)
    except OSError as error:
        given(there.read_bytes() == b"the other's", "a failed save has changed the file")
        promise(False, f"the last to close got {error}")
    given(there.read_bytes() == first + b"last", "the two are mixed")
