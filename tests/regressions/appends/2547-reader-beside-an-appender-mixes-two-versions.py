"""Owed (M7, P3; semantics.md: "Only a lock moves an open descriptor to a rewritten version"): a reader gets the bytes of one version.

Instead, if its process or an ancestor has the file open to append, the reader shares that open file. Another client replaces the file, the next append moves all who share it
to the new version, and the reader goes on there at its old offset, with no error. In the control the reader opens before the appender.
"""

import errno
import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path, old = c.mount() / "journal", b"A" * 10
    c.run("put", "-", "/journal", data=old)
    reader = os.open(path, os.O_RDONLY) if CONTROL else None
    appender = os.open(path, os.O_WRONLY | os.O_APPEND)
    reader = reader or os.open(path, os.O_RDONLY)
    seen = os.read(reader, 5)
    c.run("put", "--replace", "-", "/journal", data=b"B" * 10)
    os.write(appender, b"+")
    os.fsync(appender)
    try:
        seen += os.read(reader, 99)
    except OSError as error:
        given(error.errno == errno.ESTALE, f"the read failed: {error}")
    else:
        promise(seen == old, f"one read-only descriptor, with no lock, read {seen}")
