#!/usr/bin/env python3
"""Owed (T1, T3): damage that nobody has read yet is found by a scrub or by `check --contents`.

Instead: nothing reads a metadata store through, so `status` says OK over one that is damaged.
"""

import os
import re
from pathlib import Path

from rig import Cluster, given, promise, within

NODE = "east-meta-2"

# Needs a real disk, since a scrub reads from one otherwise than from memory.
with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 16, "--scrub-period", "5s") as c:
    data, config, files = Path(c.nodes(name=NODE)[0]["data_dir"]), c.dir / "nodes" / f"{NODE}.toml", c.root / "files"
    c.kill(NODE)
    config.write_text(re.sub(r'cache = ".*"', 'cache = "16 MiB"', config.read_text()))
    c.start(NODE), files.mkdir()
    for number in range(2000):
        (files / str(number)).write_bytes(os.urandom(1000))
    tables = lambda: [it for it in (data / "store/keyspaces/1/tables").iterdir() if it.stat().st_size > 1 << 20]
    for number in range(20):
        if not tables():
            c.run("put", "-r", files, f"/{number}")
    c.run("admin", "wait-healthy")
    given(within(30, tables), "the store has no table")
    with open(tables()[0], "r+b") as table:
        table.seek(100_000), table.write(b"rot")
    promise(
        within(20, lambda: not c.run("status").startswith(b"OK")), "status says OK four scrub periods after the damage"
    )
