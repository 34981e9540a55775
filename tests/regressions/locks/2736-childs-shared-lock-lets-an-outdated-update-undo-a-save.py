"""Owed (M5): a save fails with ESTALE unless the name still holds the version that its writer started from.

Instead, a child's `flock -s FILE true` moves its parent's descriptor to the newest version, though the parent takes no lock. So the parent's
update, which it has worked out from the old version, goes into the new one, and its close returns 0.

If the parent can read, it shares the pages, and the child's lock is refused. CONTROL=1: the child takes no lock.
"""

import errno
import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for name, mode in ("updated", os.O_RDWR), ("written", os.O_WRONLY):
        c.run("put", "-", f"/{name}", data=b"1")
        file = os.open(path := mount / name, mode)
        count = int(os.read(file, 9) if mode == os.O_RDWR else path.read_bytes())
        c.run("put", "--replace", "-", f"/{name}", data=b"7")
        child = subprocess.run(["true"] if os.environ.get("CONTROL") == "1" else ["flock", "-s", path, "true"])
        given(child.returncode == 0 or mode == os.O_RDWR, "the lock was refused beside a parent that cannot read")
        try:
            os.pwrite(file, b"%d" % (count + 1), 0), os.close(file)
        except OSError as error:
            given(error.errno == errno.ESTALE, f"the save gave {error}")
        else:
            promise(False, "the save of an outdated update has succeeded")
        saved = c.run("cat", f"/{name}")
        promise(saved == b"7", f"a writer that had read 1 has saved over another's 7: the file has {saved}")
