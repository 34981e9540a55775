#!/usr/bin/env python3
"""Owed (P7a, M18, M19): once a mapping is unmapped and its descriptor closed, its own process reads what it had stored.

Instead a descriptor that the process had opened to read, beside an earlier write-only open, goes on giving the old bytes by
sendfile and by its mapping, while `read` of it gives the new. CONTROL=1 opens the reader after the updater.
"""

import mmap
import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for turn in range(10):
        path = mount / f"array{turn}"
        with open(path, "wb", 0) as maker:
            maker.write(b"old" * 3000)
            reader = os.open(path, os.O_RDONLY)
        with open(path, "r+b") as updater:
            if os.environ.get("CONTROL") == "1":
                reader = os.open(path, os.O_RDONLY)
            shown = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
            with mmap.mmap(updater.fileno(), 0) as pages:
                given(pages[:3] == shown[:3] == b"old", "other bytes at first")
                pages[:3] = b"new"
        os.sendfile(copy := os.memfd_create("copy"), reader, 0, 3)
        got = {"sendfile": os.pread(copy, 3, 0), "mapping": shown[:3], "read": os.pread(reader, 3, 0)}
        given(c.run("cat", f"/{path.name}")[:3] == b"new", "the close saved nothing")
        promise(set(got.values()) == {b"new"}, f"after the close that saved it, the same process got {got}")
    print("held")
