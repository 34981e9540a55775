"""Owed (E2, H1): a call that ends in a definite no has changed nothing, and `restore` brings back a removed directory.

Instead, the restore of a file in a removed directory makes that directory first, as the caller's own, and is then denied with
exit code 1. The directory stays, so its owner's restore is told "already exists".

With CONTROL=1 nobody tries to restore the file.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    c.run("mkdir", "-p", "/team/job"), c.run("chmod", "777", "/team"), c.run("chmod", "755", "/team/job")
    c.run("put", "-", "/team/job/f", data=b"text"), c.run("chmod", "600", "/team/job/f")
    c.run("rm", "-r", "/team/job")
    if not CONTROL:
        given(c.attempt(*alice, "restore", "/team/job/f").returncode == 1, "she was not denied")
    left = c.run("ls", "-l", "/team").decode().strip()
    done = c.attempt("restore", "/team/job")
    promise(not left and done.returncode == 0, f"her restore left {left!r}, and root's says: {done.stderr.decode()}")
