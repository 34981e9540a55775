#!/usr/bin/env python3
"""Owed (P3, M7, M23): a child's `shutil.copyfile` of its parent's log gives a start of that log, or an error.

Instead, if another machine appends too, the copy has a newline in the middle of a line. No version ever had it.
CONTROL=1 leaves out the other machine's appends.
"""

import itertools
import os
import shutil
import signal
import time

from rig import Cluster, given, promise


def in_a_loop(step):
    if pid := os.fork():
        return pid
    try:
        for n in itertools.count():
            step(n)
    finally:
        os._exit(0)


def own_line(n):
    os.write(log, b"a%d %s\n" % (n, b"a" * (n % 37))), time.sleep(0.002)


def others_line(n):
    with open(there / "log", "ab") as file:
        file.write(b"B%d BBBBBBBBBB\n" % n)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there, made, wrong = c.mount(), c.mount(), 0, []
    for _ in range(15):
        log, copies = os.open(here / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), []
        os.write(log, b"start\n"), os.fsync(log)
        writers = [in_a_loop(it) for it in [own_line] * 2 + [others_line] * (os.environ.get("CONTROL") != "1")]
        try:
            end = time.monotonic() + 3
            while time.monotonic() < end:
                copies.append(shutil.copyfile(here / "log", c.root / "copy").read_bytes())
        finally:
            for pid in writers:
                os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0)
        os.fsync(log), os.close(log)
        saved, made = c.run("cat", "/log"), made + len(copies)
        if wrong := [it for it in copies if not saved.startswith(it)]:
            at = len(os.path.commonprefix([wrong[0], saved]))
            near = slice(max(at - 20, 0), at + 20)
            promise(False, f"{len(wrong)} of {made} copies are wrong: {wrong[0][near]} where the log has {saved[near]}")
        os.unlink(here / "log")
    given(made > 20, "too few copies")
    print("held in", made, "copies")
