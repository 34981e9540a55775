#!/usr/bin/env python3
"""A limit: the first change of a span stores all of that span again, and no other. Shared slices would leak the old bytes."""

import os

from rig import Cluster, promise

MIB = 1 << 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--shards", 2) as c:
    stored = lambda: sum(it.stat().st_blocks * 512 for it in (c.dir / "data").glob("*/disk-*/**/*"))
    path = c.mount() / "f"
    path.write_bytes(os.urandom(40 * MIB))
    before = stored()
    with path.open("r+b") as file:
        file.seek(MIB), file.write(b"x")
    promise((cost := stored() - before) < 26 * MIB, f"a change of one byte stored {cost // MIB} MiB")
