#!/usr/bin/env python3
"""Owed (M5): the first save after O_TRUNC replaces whatever is there.

Instead: if another has written at an offset since the open, the close gives ESTALE. That is on purpose: to replace would lose confirmed bytes, which is bug 314.
"""
import errno, os, subprocess
from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there, refusal = c.mount(), c.mount(), None
    c.run("put", "-", "/f", data=b"old\n")
    fd = os.open(here / "f", os.O_WRONLY | os.O_TRUNC)
    subprocess.run(["sh", "-c", "printf b 1<> $0", there / "f"], check=True)
    given(c.run("cat", "/f") == b"bld\n", "the update was not saved")
    os.write(fd, b"new\n")
    try:
        os.close(fd)
    except OSError as error:
        refusal = errno.errorcode[error.errno]
    promise((now := c.run("cat", "/f")) == b"new\n", f"the close gave {refusal}, and the file holds {now}")
    print("ok")
