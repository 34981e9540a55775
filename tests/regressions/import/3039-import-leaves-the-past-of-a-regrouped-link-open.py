"""Owed (I3, X12): once a run has taken over that its source is closed to a user, that user cannot read the copy's past either.

Instead, that fails for a file with two names after `chgrp`, and after `chmod` if one name has been removed too.

With CONTROL=1 the files have one name.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    eve, source, names = ("--cluster", c.root / "eve"), c.root / "source", ("regrouped", "closed")
    source.mkdir()
    for name in names:
        (source / name).write_text("secret"), os.chown(source / name, 0, 100), os.chmod(source / name, 0o640)
        if not CONTROL:
            os.link(source / name, source / f"{name}.link")
    c.run("import", source, "/copy"), c.run("touch", "/clock")
    then = c.json("history", "/clock")[0]["time"]
    given(c.run(*eve, "cat", "--at", then, "/copy/closed") == b"secret", "she could not read it before")
    (
        os.chown(source / "regrouped", 0, 0),
        os.chmod(source / "closed", 0o600),
        (source / "closed.link").unlink(missing_ok=True),
    )
    c.run("import", source, "/copy")
    given(not any(c.attempt(*eve, "cat", f"/copy/{name}").stdout for name in names), "the copies are still open")
    read = [name for name in names if c.attempt(*eve, "cat", "--at", then, f"/copy/{name}").stdout]
    promise(not read, f"she still reads {read} with --at")
