#!/usr/bin/env python3
"""A rename of a file that is there succeeds, whatever its thread's last call was, on a mount that cannot see its callers' paths too.

Instead it gave ESTALE if that call had found the same file under the name from which another mount has since moved it.
"""
import os
from contextlib import suppress
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    a, b = c.mount("east", "--no-prefetch"), c.mount()
    (b / "first").write_text("x")
    with suppress(FileExistsError):
        open(a / "first", "x")
    os.rename(b / "first", b / "second")
    try:
        os.rename(a / "second", a / "third")
    except OSError as error:
        promise(False, f"the rename gave {error!r}")
    print("ok")
