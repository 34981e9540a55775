#!/usr/bin/env python3
"""Owed (M23): a `sendfile` that was refused because its log had been emptied gives the new lines when it is repeated.

The mount knows of no descriptor through which to lower the kernel's length until that reader's first call.
"""

import os

from emptied_log import fork, send_unless_refused
from rig import Cluster, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    log = os.open(path := c.mount() / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, b"old line\n" * 1000), os.fsync(log)
    reader, copy, (go, tell) = os.open(path, os.O_RDONLY), os.memfd_create("copy"), os.pipe()
    child = fork(lambda: os.read(go, 1) and within(30, lambda: send_unless_refused(copy, reader)))
    os.close(reader), os.ftruncate(log, 0), os.write(log, b"new line\n"), os.fsync(log)
    os.write(tell, b"."), os.waitpid(child, 0)
    promise((got := os.pread(copy, 99, 0)) == b"new line\n", f"the copy has {got}")
    print("held")
