#!/usr/bin/env python3
"""A file that is open on a mount loses the disks of a span that it has sent. The mount still has the bytes in its spool.

Owed: the close sends the file again and succeeds, and the file can be read.
Instead: the close succeeded without a look, and the file was unreadable.
"""
import os
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 9, "--shards", 8, "--repair-grace", "15m") as c:
    point = c.mount("east", "--timeout", "15s")
    data = os.urandom(30 << 20)
    holders = lambda: sorted({path.relative_to(c.dir / "data").parts[0] for path in c.dir.glob("data/*/disk-1/blocks/*/*") if path.suffix != ".part"})
    file = open(point / "open", "wb", buffering=0)
    for start in range(0, len(data), 1 << 20):
        file.write(data[start:start + (1 << 20)])
    given(within(60, lambda: len(holders()) == 6), "the first span was not stored")
    # Three are one too many for the span, and leave just enough for a new one.
    c.kill(*holders()[:3])
    try:
        file.close()
    except OSError as error:
        promise(False, f"the close failed: {error}")
    promise(c.attempt("cat", "/open").stdout == data, "the close succeeded, and the file cannot be read")
