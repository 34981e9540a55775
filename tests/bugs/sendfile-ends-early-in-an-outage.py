#!/usr/bin/env python3
"""A limit: at the end of a file `sendfile` asks the mount nothing. So while that cannot reach the cluster, it ends at the
last known length, where `read` would wait. It gets the rest afterwards."""

import os
import signal

from rig import Cluster, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    east, west, copy = c.mount(), c.mount("west"), os.memfd_create("copy")
    (east / "f").write_bytes(b"1"), c.run("sync", region="west")
    fd, nodes = os.open(west / "f", os.O_RDONLY), [it["name"] for it in c.nodes(region="west")]
    [c.signal(name, signal.SIGSTOP) for name in nodes]
    with open(east / "f", "ab") as file:
        file.write(b"2")
    promise(os.sendfile(copy, fd, 1, 1) == 0, "sendfile did not end at the old length")
    [c.signal(name, signal.SIGCONT) for name in nodes]
    promise(within(60, lambda: os.sendfile(copy, fd, 1, 1)) and os.pread(copy, 9, 0) == b"2", "the append never came")
