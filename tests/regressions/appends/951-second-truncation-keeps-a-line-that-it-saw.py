#!/usr/bin/env python3
"""Owed (M5): the first save after O_TRUNC takes away all that the file held at the open, and keeps what was appended after it (P1).

Instead: a line stayed that an earlier truncation, which was saved only after that open, had kept as an append.
"""
import os, subprocess
from rig import Cluster, given, promise


def begin(path, line):
    writer = subprocess.Popen(["sh", "-c", f"exec 3>&1 > $0; echo >&3; read go; echo {line}", path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(writer.stdout.readline(), "the open failed")
    return writer


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there = c.mount(), c.mount()
    append = lambda line: subprocess.run(["sh", "-c", f"echo {line} >> $0", there / "f"], check=True)
    c.run("put", "-", "/f", data=b"old\n")
    writers = []
    for number, mount in enumerate([here, there, here]):
        writers.append(begin(mount / "f", f"writer {number}"))
        append(number)
    for writer, due in zip(writers, [b"writer 0\n0\n1\n2\n", b"writer 1\n1\n2\n", b"writer 2\n2\n"]):
        writer.communicate(b"\n")
        promise((now := c.run("cat", "/f")) == due, f"the file holds {now}, not {due}")

    # The line is the second writer's own, so no lookup has shown it.
    for number, reopen in enumerate([lambda fd, name: here / name, lambda fd, name: f"/proc/self/fd/{fd}"]):
        name = f"own-{number}"
        c.run("put", "-", f"/{name}", data=b"old\n")
        first = begin(there / name, "first")
        with open(here / name, "ab", 0) as log:
            log.write(b"seen\n")
            os.fsync(log.fileno())
            with open(reopen(log.fileno(), name), "wb", 0) as second:
                first.communicate(b"\n")
                given((now := c.run("cat", f"/{name}")) == b"first\nseen\n", f"the first left {now}")
                second.write(b"second\n")
        promise((now := c.run("cat", f"/{name}")) == b"second\n", f"the file holds {now}, with the line that its writer truncated")
    print("ok")
