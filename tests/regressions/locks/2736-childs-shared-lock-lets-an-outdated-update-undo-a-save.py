"""Owed (M5): a save fails with ESTALE unless the name still holds the version that its writer started from.

Instead, a child's `flock -s FILE true` moves its parent's descriptor to the newest version, though the parent takes no lock. So the parent's
update, which it has worked out from the old version, goes into the new one, and its close returns 0.

CONTROL=1: the child takes no lock.
"""

import os
import subprocess

from rig import Cluster, leave, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("put", "-", "/count", data=b"1")
    path = c.mount() / "count"
    file = os.open(path, os.O_RDWR)
    count = int(os.read(file, 9))
    c.run("put", "--replace", "-", "/count", data=b"7")
    subprocess.run(["true"] if os.environ.get("CONTROL") == "1" else ["flock", "-s", path, "true"], check=True)
    try:
        os.pwrite(file, b"%d" % (count + 1), 0), os.close(file)
    except OSError as error:
        leave(0, f"held: {error}")
    promise(False, f"a writer that had read 1 has saved over another's 7: the file has {c.run('cat', '/count')}")
