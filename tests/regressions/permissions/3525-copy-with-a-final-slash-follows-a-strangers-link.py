"""Owed (X2; security.md: steering a recursive copy by a symbolic link in a sticky directory that all may write is refused).

Instead, that holds for `put -r SOURCE /projects` and not for `put -r SOURCE /projects/`. Nor for `cp -r`. Root fills another directory.

With CONTROL=1 there is no final slash.
"""

import os

from rig import Cluster, promise

TARGET = "/shared/projects" + ("" if os.environ.get("CONTROL") == "1" else "/")

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    c.run("mkdir", "-m", "1777", "/shared"), c.run("mkdir", "-m", "700", "/private")
    c.run("--cluster", c.root / "eve", "ln", "-s", "/private", "/shared/projects")
    (source := c.root / "local").mkdir(), (source / "file").write_text("x")
    c.run("import", source, "/stored")
    c.attempt("put", "-r", source, TARGET), c.attempt("cp", "-r", "/stored", TARGET)
    promise(
        not (made := c.run("ls", "/private").split()),
        f"a stranger's link has led root to make {made} in a private directory",
    )
