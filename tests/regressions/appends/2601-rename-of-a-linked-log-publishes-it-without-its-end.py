"""Owed (M1, M24): a rename saves all that its caller has written, or fails, so that `final` is never harmed.

Instead, if another mount has linked the file meanwhile, as a backup by `cp -al` does, the rename of a log returns 0 though its save was refused.
It replaces a good `final` by a file that lacks its end.

CONTROL=1: nobody links it.
"""

import contextlib
import os

from rig import Cluster, given, leave, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    # A periodic save may come before the link.
    for n in range(10):
        (here / f"final{n}").write_bytes(b"good")
        log = os.open(here / f"tmp{n}", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        os.write(log, b"start "), os.fsync(log), os.write(log, b"end")
        if not CONTROL:
            os.link(there / f"tmp{n}", there / f"backup{n}")
            if (there / f"backup{n}").read_bytes() != b"start ":
                continue
        with contextlib.suppress(OSError):
            os.rename(here / f"tmp{n}", here / f"final{n}")
        final = (there / f"final{n}").read_bytes()
        promise(final in (b"good", b"start end"), f"the rename returned 0, and replaced the good file by {final}")
        leave(0, f"held: {final}")
    given(False, "a save came before each link")
