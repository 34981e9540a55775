#!/usr/bin/env python3
"""A limit: of two strangers that truncate, a stream that has saved a part gets `ESTALE` if the other closes first.

The file then has the other's bytes alone.
"""

import errno
import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    here, there = c.mount() / "f", c.mount() / "f"
    fd = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.close(os.dup(fd))  # As a shell does.
    os.write(fd, b"first,")
    given(within(60, lambda: there.exists() and there.read_bytes() == b"first,"), "the stream is not saved")
    there.write_bytes(b"the other's")
    try:
        os.write(fd, b"last"), os.close(fd)
    except OSError as error:
        promise(error.errno == errno.ESTALE, f"the last to close got {error}")
    else:
        promise(False, "the last to close got no error")
    promise(there.read_bytes() == b"the other's", "a failed save has changed the file")
