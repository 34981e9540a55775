#!/usr/bin/env python3
"""A limit: a `read` that waits through a cut of over `region_grace` gets `EIO` if its file was purged meanwhile.

The bytes are gone by then, unless they arrive first. The read must end, and never with other bytes.
"""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

SIZE = 8 << 20

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("admin", "set", "--retention", "3s", "--region-grace", "5s")
    west, stores = c.mount("west"), [it["name"] for it in c.nodes(role="storage", region="west")]
    c.kill(*stores)
    c.run("put", "-", "/f", data=(data := os.urandom(SIZE))), c.run("sync", region="west")
    fd = os.open(west / "f", os.O_RDWR)  # Such an open fetches nothing.
    c.dev("cut", "west"), c.start(*stores)
    read = ThreadPoolExecutor().submit(os.pread, fd, 10, SIZE - 10)
    c.run("rm", "/f")
    given(within(60, lambda: b"{" not in c.attempt("history", "/f", "--json").stdout), "it is not purged")
    time.sleep(10)
    c.dev("heal")
    promise(within(60, read.done), "the read has not ended")
    error = read.exception()
    promise(error or read.result() == data[-10:], "it gave wrong bytes")
    promise(not error or error.errno == errno.EIO, f"the read gave {error}")
