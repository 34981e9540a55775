#!/usr/bin/env python3
"""Owed (M10): no false end of file.

Instead: at the end of a file `sendfile` asks the mount nothing. So while that cannot reach the cluster, it ends at the
last known length, where `read` would wait. It gets the rest afterwards."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    east, west, copy = c.mount(), c.mount("west"), os.memfd_create("copy")
    (east / "f").write_bytes(b"1"), c.run("sync", region="west")
    fd, nodes = os.open(west / "f", os.O_RDONLY), [it["name"] for it in c.nodes(region="west")]
    [c.signal(name, signal.SIGSTOP) for name in nodes]
    with open(east / "f", "ab") as file:
        file.write(b"2")
    sending = ThreadPoolExecutor().submit(os.sendfile, copy, fd, 1, 1)
    wait([sending], 3)
    [c.signal(name, signal.SIGCONT) for name in nodes]
    has_come = sending.result() or within(60, lambda: os.sendfile(copy, fd, 1, 1))
    given(has_come and os.pread(copy, 9, 0) == b"2", "the append never came")
    promise(sending.result(), "sendfile ended at the old length")
