#!/usr/bin/env python3
"""Owed (E6, V6, E3): lines that can never be saved become an unfinished version, and a "no" has a true reason.

Instead, if a log is linked while its lines wait for the end of a cut, and both names are later removed, the lines stay in the spool for good.
After the retention period, every rename of a new file with that name gives EPERM on that mount.

CONTROL=1: only the link is removed at first, so the lines are saved.
"""

import contextlib
import os
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--retention", "5s") as c:
    (spool := c.root / "spool").mkdir()
    mount = c.mount("west", "--spool", spool, "--timeout", "6s")
    log = os.open(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b"one\n"), os.fsync(log)
    c.dev("cut", "west")
    with contextlib.suppress(TimeoutError):
        os.write(log, b"two\n"), os.close(log)
    c.run("ln", "/log", "/backup"), c.dev("heal")
    given(within(30, lambda: "not permitted" in open(f"{mount}.log").read()), "the line has not met the link")
    if os.environ.get("CONTROL") == "1":
        c.run("rm", "/backup"), time.sleep(5), c.run("rm", "/log")
    else:
        c.run("rm", "/log"), c.run("rm", "/backup")
    time.sleep(25)
    (mount / "log").write_text("another job\n")
    errors = []
    for _ in range(3):
        try:
            os.rename(mount / "log", mount / "log.1")
            break
        except PermissionError as error:
            errors.append(error.strerror), time.sleep(2)
    promise(not errors, f"renames of a new file gave {errors}, and the spool has {[it.name for it in spool.iterdir()]}")
    print("held")
