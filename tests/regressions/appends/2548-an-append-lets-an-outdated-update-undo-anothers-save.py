"""Owed (M5: "A save fails with ESTALE unless the name still holds the version that it follows"): an update through a descriptor without `O_APPEND` or `O_TRUNC` never
undoes what another has saved since its open.

Instead, if the process also has the file open to append, an append moves both descriptors to the other's version, and the outdated update is then saved over it.
In the control the append is left out.
"""

import contextlib
import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path = c.mount() / "ledger"
    c.run("put", "-", "/ledger", data=b"100;")
    updater, appender = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    total = int(os.pread(updater, 3, 0))
    c.run("put", "--replace", "-", "/ledger", data=b"500;")
    with contextlib.suppress(OSError):
        if not CONTROL:
            os.write(appender, b"+1;")
            os.fsync(appender)
        os.pwrite(updater, b"%d" % (total + 1), 0)
        os.fsync(updater)
    now = c.run("cat", "/ledger")
    promise(
        now.startswith(b"500;"), f"another had saved b'500;', and an update of the version before has made it {now}"
    )
