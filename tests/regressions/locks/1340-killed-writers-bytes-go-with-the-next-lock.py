#!/usr/bin/env python3
"""Owed (E6): a killed writer's bytes are kept also if its parent goes on with the same open file. A writer that removes its
file after a failed save leaves none.

Instead: the parent's next lock or truncation dropped them, and the removed file left a version.
"""

import fcntl
import os
import signal

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount = c.mount("east", "--spool", c.root)

    c.run("put", "-", "/removed", data=b"old")
    fd = os.open(mount / "removed", os.O_RDWR)
    os.write(fd, b"new"), c.run("put", "--replace", "-", "/removed", data=b"another's")
    try:
        os.fsync(fd), given(False, "the save did not fail")
    except OSError:
        os.unlink(mount / "removed"), os.dup2(0, fd)

    def check(name: str) -> None:
        kept = within(30, lambda: c.attempt("cat", "--unfinished", f"/{name}").stdout == b"half")
        promise(kept, f"the bytes of a killed writer are gone once the file is {name}")

    for name in "locked", "truncated":
        c.run("put", "-", f"/{name}", data=b"old")
        fd = os.open(mount / name, os.O_RDWR)
        if (child := os.fork()) == 0:
            os.write(os.open(mount / name, os.O_RDWR), b"half"), os.kill(os.getpid(), signal.SIGKILL)
        os.waitpid(child, 0)
        if name == "locked":
            fcntl.lockf(fd, fcntl.LOCK_EX)
        else:
            os.close(os.open(mount / name, os.O_RDWR | os.O_TRUNC))
        os.close(fd), check(name)
    promise(not any(it["unfinished"] for it in c.json("history", "/removed")), "a removed file has left a version")
    print("ok")
