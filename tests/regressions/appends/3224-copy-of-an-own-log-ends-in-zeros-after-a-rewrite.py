#!/usr/bin/env python3
"""Owed (P3, M7): a `shutil.copyfile` of the family's log keeps the version that it opened, whatever another machine does to the name.

Instead, if an unsaved line lands on another machine's rewrite, the copy ends in as many zeros as that line is long.
CONTROL=1 leaves out the rewrites.
"""

import contextlib
import os
import shutil
import signal
import time

from rig import Cluster, given, promise


def in_a_loop(step, pause):
    if pid := os.fork():
        return pid
    try:
        while True:
            # One call that fails must not end the race.
            with contextlib.suppress(OSError):
                step()
            time.sleep(pause)
    finally:
        os._exit(0)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there, made = c.mount(), c.mount(), 0
    (here / "log").write_bytes(b"x" * 3000)
    log = os.open(here / "log", os.O_WRONLY | os.O_APPEND)
    children = [in_a_loop(lambda: os.write(log, b"." * 30), 0.005), in_a_loop((here / "log").read_bytes, 0)]
    if os.environ.get("CONTROL") != "1":
        children.append(in_a_loop(lambda: (there / "log").write_bytes(b"x" * 3000), 0.02))
    try:
        end = time.monotonic() + 40
        while time.monotonic() < end + (50 if made < 100 else 0):
            try:
                copy, made = shutil.copyfile(here / "log", c.root / "copy").read_bytes(), made + 1
            except OSError:
                continue
            promise(0 not in copy, f"copy {made} has {copy.count(0)} zeros, which nobody wrote: {copy[-40:]}")
    finally:
        for pid in children:
            os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0)
    given(made >= 10, "too few copies")
    print("held in", made, "copies")
