"""Owed (M5; semantics.md: the first save after `O_TRUNC` replaces "any whole file that a writer, a move or a restore has put there since").

Instead it gets ESTALE after a `restore --at` that takes appends away. The control restores a version that was replaced.
"""

import errno
import os
import time
from datetime import UTC, datetime

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path = c.mount() / "result"
    path.write_bytes(b"first")
    time.sleep(2)
    then = datetime.now(UTC).isoformat()
    time.sleep(2)
    with open(path, "wb" if CONTROL else "ab") as file:
        file.write(b"second")
    # The appender's release must have reached the mount: see 2552.
    time.sleep(2)
    writer = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(writer, b"third")
    c.run("restore", "--at", then, "/result")
    given(c.run("cat", "/result") == b"first", "the restore did nothing")
    try:
        os.close(writer)
    except OSError as error:
        given(error.errno == errno.ESTALE, f"the close failed: {error}")
        promise(False, "the truncating writer's close got ESTALE")
    promise(c.run("cat", "/result") == b"third", "the truncating writer has not replaced the file")
