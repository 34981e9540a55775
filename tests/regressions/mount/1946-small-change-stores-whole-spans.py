#!/usr/bin/env python3
"""Owed (M15): changing a file of 4 MiB or more costs only the new bytes.

Instead: the first change of a span stores all of that span again.
"""

import os

from rig import Cluster, promise

MIB = 1 << 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--shards", 2) as c:
    stored = lambda: sum(it.stat().st_blocks * 512 for it in (c.dir / "data").glob("*/disk-*/**/*"))
    path = c.mount() / "f"
    path.write_bytes(os.urandom(40 * MIB))
    before = stored()
    with path.open("r+b") as file:
        file.seek(40 * MIB if os.environ.get("CONTROL") == "1" else MIB), file.write(b"x")
    promise((cost := stored() - before) < 2 * MIB, f"a change of one byte stored {cost // MIB} MiB")
