#!/usr/bin/env python3
"""Owed (P3, D2): a child's `sendfile` of its parent's log gives only bytes that the log has had.

Instead, if the log is emptied meanwhile, it gives zeros up to the old length. CONTROL=1 never empties the log,
and LOCAL=1 does the same on the local disk.
"""

import itertools
import os
import signal
import time

from emptied_log import send_unless_refused
from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    path = (c.root if os.environ.get("LOCAL") else c.mount()) / "log"
    log = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, b"start\n"), os.fsync(log)
    if not (writer := os.fork()):
        try:
            for n in itertools.count():
                os.write(log, b"a line of the log\n"), time.sleep(0.001)
                if n % 10 == 0 and os.environ.get("CONTROL") != "1":
                    os.ftruncate(log, 0)
        finally:
            os._exit(0)
    try:
        end, served = time.monotonic() + 20, []
        while time.monotonic() < end:
            with open(path, "rb") as file, open(os.memfd_create("copy"), "rb") as copy:
                served += [send_unless_refused(copy.fileno(), file.fileno()) for _ in range(20)]
                got = os.pread(copy.fileno(), 1 << 20, 0)
            promise(0 not in got, f"sendfile gave {got.count(0)} zeros of a log that never had one")
    finally:
        os.kill(writer, signal.SIGKILL), os.waitpid(writer, 0)
    promise(any(served), "every copy was refused")
    print(f"held, and {served.count(False)} of {len(served)} copies were refused")
