#!/usr/bin/env python3
"""Owed (P3; semantics.md, rule 7): a reader keeps the version that it opened, whatever becomes of the name.

Instead: a file that is merely open holds nothing in the cluster. A retention period after it was replaced it is purged. A read on a
mount then gives EIO, and the library's `read_at` says "no such file".
"""
import os, time
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8, "--retention", "2s") as c:
    data = os.urandom(8_000_000)
    c.run("put", "-", "/f", data=data)
    reader = os.open(c.mount() / "f", os.O_RDONLY)
    c.run("put", "--replace", "-", "/f", data=b"next")
    time.sleep(25)
    try:
        read = os.pread(reader, 9, 7_000_000)
    except OSError as error:
        read = error
    promise(read == data[7_000_000:][:9], f"the open file gave {read!r}")
