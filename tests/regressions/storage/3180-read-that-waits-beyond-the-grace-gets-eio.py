#!/usr/bin/env python3
"""Owed (H4, P3): a file that was purged while a region was away says "retry" there, and gives no other error.

Instead: a `read` that has waited for it all through the cut gets `EIO`.

With CONTROL=1 the file is not removed.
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
    if os.environ.get("CONTROL") != "1":
        c.run("rm", "/f")
        given(within(60, lambda: b"{" not in c.attempt("history", "/f", "--json").stdout), "it is not purged")
    time.sleep(10)
    c.dev("heal")
    given(within(60, read.done), "the read has not ended")
    error = read.exception()
    given(error or read.result() == data[-10:], "it gave wrong bytes")
    promise(not error or error.errno == errno.EAGAIN, f"the read gave {error}")
