#!/usr/bin/env python3
"""Owed (M5, E6): a truncating save never undoes an update that came after its open, and the bytes that it is refused are kept.

Instead: they lay for an hour in the spool of one machine, where only the mount's own user could read them.
"""

import errno
import os
import subprocess

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there, refusal = c.mount("east", "--spool", c.root), c.mount(), None
    c.run("put", "-", "/f", data=b"old\n")
    fd = os.open(here / "f", os.O_WRONLY | os.O_TRUNC)
    subprocess.run(["sh", "-c", "printf b 1<> $0", there / "f"], check=True)
    given(c.run("cat", "/f") == b"bld\n", "the update was not saved")
    os.write(fd, b"new\n")
    try:
        os.close(fd)
    except OSError as error:
        refusal = error.errno
    now = c.run("cat", "/f")
    promise((refusal, now) == (errno.ESTALE, b"bld\n"), f"the close gave {refusal}, and the file holds {now!r}")
    promise(within(30, lambda: c.attempt("cat", "--unfinished", "/f").stdout == b"new\n"), "the refused bytes are gone")
    inode = (there / "f").stat().st_ino
    c.run("restore", "--unfinished", "/f")
    promise((there / "f").read_bytes() == b"new\n" and (there / "f").stat().st_ino == inode, "they were not restored")
    print("ok")
