#!/usr/bin/env python3
"""Owed (M5): the first save after O_TRUNC takes away all that the file held at the open, and keeps what was appended after it (P1).

Instead: if the writer's own earlier save had timed out, the truncation was taken to come just after that, and kept the lines that its open had seen.
"""
import contextlib, os
from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 20) as c:
    east, west = c.mount("east"), c.mount("west")
    c.run("put", "-", "/f", data=b"old\n"), c.run("sync", "--contents", region="west")
    first = os.open(west / "f", os.O_WRONLY | os.O_TRUNC)
    os.write(first, b"first\n")
    c.dev("cut", "west")
    with contextlib.suppress(OSError):
        os.fsync(first)
    c.dev("heal")
    given(within(60, lambda: c.attempt("mkdir", "-p", "/healed", region="west").returncode == 0), "the cut did not end")
    print("before the append:", c.run("cat", "/f"))

    def append(line):
        with open(east / "f", "ab") as log:
            log.write(line)

    def truncate():
        with contextlib.suppress(OSError):
            return opened.append(os.open(west / "f", os.O_WRONLY | os.O_TRUNC)) is None

    opened = []
    append(b"seen\n")
    given(within(60, truncate), "the mount cannot write")
    append(b"later\n")
    os.write(opened[0], b"second\n"), os.close(opened[0]), os.close(first)
    promise((now := c.run("cat", "/f")) == b"second\nlater\n", f"the file holds {now}")
    print("ok")
