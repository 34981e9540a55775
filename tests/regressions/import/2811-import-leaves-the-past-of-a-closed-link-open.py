"""Owed (I3): an import gives nobody a right that the source withholds. A `chmod` closes a file's past too.

Instead a file with two names that is closed in the source is replaced by the next run, and others still read its bytes with --at.
"""

import datetime
import os
import time

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "stranger")
    (source := c.root / "source").mkdir()
    for name in "single", "a":
        (source / name).write_text("secret"), (source / name).chmod(0o644)
    os.link(source / "a", source / "b"), source.chmod(0o755)
    c.run("import", source, "/copy"), time.sleep(1)
    then = datetime.datetime.now(datetime.UTC).isoformat()
    read = lambda name: c.attempt("--cluster", c.root / "stranger", "cat", "--at", then, f"/copy/{name}").stdout
    given(read("a"), "the stranger cannot read the open file")
    (source / "a").chmod(0o600), (source / "single").chmod(0o600)
    c.run("import", source, "/copy")
    given(not read("single"), "a file with one name stays open too")
    promise(not read("a") and not read("b"), "a stranger reads the closed file with --at")
