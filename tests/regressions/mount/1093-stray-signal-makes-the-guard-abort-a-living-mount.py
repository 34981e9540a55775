#!/usr/bin/env python3
"""Owed: the guard of root's mount does nothing while that mount lives.

Instead it took anybody's SIGUSR1 for the mount's death, and aborted the connection. Every open file was lost.
"""
from rig import *

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    children = lambda: "".join(it.read_text() for it in Path(f"/proc/{c.mounts[mount].pid}/task").glob("*/children")).split()
    given(within(30, children), "the mount has no guard")
    guard, bit = int(children()[0]), 1 << signal.SIGUSR1 - 1

    def waits():
        """Whether it is asleep, ready for the signal, and has none pending."""
        status = dict(line.split(":", 1) for line in open(f"/proc/{guard}/status"))
        return "sleeping" in status["State"] and int(status["SigCgt"], 16) & bit and not int(status["ShdPnd"], 16) & bit

    given(within(30, waits), "the guard did not come up")
    try:
        with open(mount / "file", "w") as file:
            for _ in range(3):
                os.kill(guard, signal.SIGUSR1)
                promise(within(30, lambda: c.mounts[mount].poll() is not None or waits()), "the guard has ended")
            file.write("bytes")
    except OSError as error:
        promise(False, f"after the signal: {error}")
    promise(c.run("cat", "/file") == b"bytes", "the file was not saved")
