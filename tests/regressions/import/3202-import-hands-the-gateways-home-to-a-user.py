"""Owed (G5, G6): no user can swap the keys and the uploads that the gateways keep in `/.s3`.

Instead, a user who has made `.s3` in a shared tree owns the cluster's `/.s3` once root has imported that tree onto `/`.

With CONTROL=1 her directory has another name.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("s3", "key", "create"), c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    source = c.root / "source"
    planted = source / ("other" if CONTROL else ".s3")
    planted.mkdir(parents=True), source.chmod(0o1777), os.chown(planted, 1003, 100)
    (source / "file").write_text("bytes")
    c.attempt("import", source, "/")
    promise(c.run("cat", "/file") == b"bytes", "the rest was not imported")
    moved = c.attempt("--cluster", c.root / "eve", "mv", "/.s3/keys", "/.s3/aside")
    promise(moved.returncode == 1, "a user has moved all keys away")
