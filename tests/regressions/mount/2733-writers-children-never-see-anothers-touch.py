"""Owed (D1, P2, P7b): `stat` is never cached, and a lookup in the primary shows every change that was confirmed before it.

Instead, while a process has a file open to write, with nothing unsaved, it and all its descendants get the old times and extended attributes by
the file's path, whatever other machines have set since. So `find -mmin +60 -delete` removes a file that has just been touched.

CONTROL=1: the file is closed first.
"""

import os
import subprocess
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    with open(here / "lease", "ab", buffering=0) as lease:
        lease.write(b"job 1\n"), os.fsync(lease), os.utime(lease.fileno(), (1000, 1000))
        if os.environ.get("CONTROL") == "1":
            lease.close()
        os.utime(there / "lease"), os.setxattr(there / "lease", "user.state", b"running")
        time.sleep(3)
        mtime, names = os.stat(here / "lease").st_mtime, os.listxattr(here / "lease")
        subprocess.run(["find", here / "lease", "-mmin", "+60", "-delete"], check=True)
        is_there = (there / "lease").exists()
    promise(
        mtime > 1000 and names and is_there,
        f"3 s after a touch and a setxattr, the mtime is {mtime} and the attributes are {names}. `find` has left the file: {is_there}",
    )
    print("held")
