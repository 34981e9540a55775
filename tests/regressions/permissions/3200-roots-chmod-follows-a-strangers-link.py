"""Owed (security.md, "What is defended"): a stranger's symbolic link in `/` does not steer root's commands onto another file.

Instead, `chmod`, `chown` and `touch` follow it, and open root's private file to the stranger.

With CONTROL=1 she makes directories, and no links.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:1003", c.root / "eve")
    eve = "--cluster", c.root / "eve"
    (
        c.run("mkdir", "-m", "755", "/vault"),
        c.run("put", "-", "/vault/key", data=b"secret"),
        c.run("chmod", "600", "/vault/key"),
    )
    for name, target in ("/file", "/vault/key"), ("/dir", "/vault"), ("/free", "/vault/new"):
        c.run(*eve, *(("mkdir", name) if CONTROL else ("ln", "-s", target, name)))
    for command in "chmod 644 /file", "chown 1003 /file", "chmod -R a+r /dir", "chown -R 1003 /dir/", "touch /free":
        c.attempt(*command.split())
        promise(not c.attempt(*eve, "cat", "/vault/key").stdout, f"she reads root's file after {command}")
    promise(c.attempt("cat", "/vault/new").returncode == 1, "root's touch made a file where she chose")
    c.run("ln", "-s", "/vault/key", "/own"), c.run("chmod", "644", "/own")
    promise(c.run(*eve, "cat", "/vault/key") == b"secret", "root's own link was not followed")
