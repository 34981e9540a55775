#!/usr/bin/env python3
"""Owed (E6): the bytes of a writer that dies unsaved become an unfinished version, across a restart of the mount too.

Instead: after `kill -9` of the mount, the next mount with that spool stores none.
"""

import os
import signal
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    flags = "east", "--spool", c.root / "spool"
    (c.root / "spool").mkdir()
    other, mount = c.mount(), c.mount(*flags)
    os.write(os.open(mount / "f", os.O_WRONLY | os.O_CREAT), b"half")
    due = time.monotonic() + 3
    # Three seconds are all that it gets, unless a log's save shows that the whole mount is late.
    os.write(os.open(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"line")
    given(within(60, (other / "log").exists), "the log is not saved")
    time.sleep(max(1, due - time.monotonic()))
    c.mounts[mount].send_signal(signal.SIGTERM if os.environ.get("CONTROL") == "1" else signal.SIGKILL)
    c.mounts[mount].wait()
    c.mount(*flags)
    promise(
        within(15, lambda: c.attempt("cat", "--unfinished", "/f").stdout == b"half"), "there is no unfinished version"
    )
    promise(c.attempt("stat", "/f").returncode != 0, "half a file was saved")
