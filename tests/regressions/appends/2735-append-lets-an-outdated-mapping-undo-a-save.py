"""Owed (M5, M28): a change at an offset fails with ESTALE if another writer has rewritten the file since it was opened.

Instead, once an append through another descriptor has landed on that rewrite, three kinds of writer still save over it: a shared mapping, which
brings back a whole page of the old version; an O_WRONLY descriptor that has not written yet; and any descriptor of a file that was empty.

CONTROL=1: there is no append.
"""

import contextlib
import mmap
import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount, undone = c.mount(), {}
    for name, flags, size in [("mapped", os.O_RDWR, 8192), ("write-only", os.O_WRONLY, 8192), ("empty", os.O_RDWR, 0)]:
        c.run("put", "-", f"/{name}", data=b"o" * size)
        file, log = os.open(mount / name, flags), os.open(mount / name, os.O_WRONLY | os.O_APPEND)
        if name == "mapped":
            mapping = mmap.mmap(file, 0)
            mapping[0]
        c.run("put", "--replace", "-", f"/{name}", data=b"n" * 8192)
        if os.environ.get("CONTROL") != "1":
            os.write(log, b"+"), os.fsync(log)
        with contextlib.suppress(OSError):
            if name == "mapped":
                mapping[:1] = b"X"
                mapping.flush()
            else:
                os.pwrite(file, b"X", 0), os.fsync(file)
        saved = c.run("cat", f"/{name}")
        if not saved.startswith(b"n" * 8192):
            undone[name] = f"{saved[:4]}..., with {saved.count(b'o')} bytes of the old version"
    promise(not undone, f"these writers saved over another's rewrite: {undone}")
    print("held")
