#!/usr/bin/env python3
"""Owed (W2): in a full quota, emptying a file and moving it out of the directory always work.

Instead, both give EDQUOT for a log that has lines waiting for room, though either would make that room.
"""

import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()

    def waiting_log(team):
        c.run("mkdir", f"/{team}")
        log = os.open(mount / team / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(log, b"a line\n" * 10_000), os.fsync(log)
        # A periodic save may come between the line and the new limit.
        for _ in range(20):
            c.run("quota", "set", f"/{team}", "--bytes", 1_000_000)
            os.write(log, b"a line\n")
            c.run("quota", "set", f"/{team}", "--bytes", 70_000)
            try:
                os.fsync(log)
            except TimeoutError:
                return log
        return given(False, "no line waits")

    def error_of(call, *arguments):
        try:
            return call(*arguments)
        except OSError as error:
            return error.strerror

    emptied, size = waiting_log("a"), os.fstat(waiting_log("b")).st_size
    promise(error_of(os.rename, mount / "b/log", mount / "b/final"), "its writer published the log without a line")
    errors = error_of(os.ftruncate, emptied, 0), error_of(os.rename, mount / "b/log", mount / "log")
    promise(errors == (None, None), f"ftruncate and rename gave {errors}")
    sizes = [len(c.run("cat", it)) for it in ("/a/log", "/log")]
    promise(sizes == [0, size], f"the logs have {sizes} bytes")
