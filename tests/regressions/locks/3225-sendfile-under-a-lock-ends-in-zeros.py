#!/usr/bin/env python3
"""Owed (L3, P3): under an exclusive lock, its holder reads exactly the newest version.

Instead, if the last holder has made the file shorter, `sendfile` through the holder's read-only descriptor can end in zeros.
Nobody writes meanwhile. CONTROL=1 never makes it shorter.
"""

import fcntl
import itertools
import multiprocessing
import os
import time

from rig import Cluster, given, promise


def by_sendfile(fd):
    with open(os.memfd_create("copy"), "rb") as copy:
        while os.sendfile(copy.fileno(), fd, os.fstat(copy.fileno()).st_size, 1 << 20):
            pass
        return os.pread(copy.fileno(), 1 << 23, 0)


def take_turns(path):
    writer, reader = os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY)
    # A reader that opened after another's turn would get a saved version, whose lock can be refused.
    all_open.wait()
    for n in itertools.takewhile(lambda _: time.monotonic() < end and not wrong.exists(), itertools.count()):
        fcntl.flock(locked := (writer, reader)[n % 2], fcntl.LOCK_EX)
        if 0 in (got := by_sendfile(reader) if n % 3 else os.pread(reader, 9999, 0)):
            owed = os.pread(reader, 9999, 0)
            wrong.write_text(f"in turn {n}, sendfile gave {got[-70:]} and read {owed[-70:]}")
        if n % 3 == 0 and os.environ.get("CONTROL") != "1":
            os.ftruncate(writer, 0)
        os.write(writer, b"%d\n" % n)
        fcntl.flock(locked, fcntl.LOCK_UN)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mounts, wrong, end, children = [c.mount(), c.mount()], c.root / "wrong", time.monotonic() + 100, []
    all_open = multiprocessing.Barrier(12, timeout=60)
    for name in "abc":
        (mounts[0] / name).write_text("0\n")
    for mount, name in itertools.product(mounts * 2, "abc"):
        if not (pid := os.fork()):
            take_turns(mount / name), os._exit(0)
        children.append(pid)
    ends = [os.waitpid(pid, 0)[1] for pid in children]
    promise(not wrong.exists(), wrong.exists() and wrong.read_text())
    given(not any(ends), "a call failed")
    print("held")
