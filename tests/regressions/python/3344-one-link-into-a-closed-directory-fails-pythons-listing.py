"""Owed (E3, Y3, P8): a definite no, and its reason, is true. A user can list a directory that they may read, and empty their own.

Instead, one symbolic link there that leads into a closed directory makes `glob` of other names, `find(follow_links=False)`, `ls` and
`rm` of a pattern raise `PermissionError`, the most of them for the directory itself.

With CONTROL=1 the link's target is open.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:2000", c.root / "alice")
    c.run("mkdir", "-m", "755" if CONTROL else "700", "/bob"), c.run("touch", "/bob/notes")
    fs, broken = fsspec.filesystem("tidewater", cluster=str(c.root / "alice")), []
    fs.pipe_file("/results/a.csv", b"1"), fs.symlink("/bob/notes", "/results/notes")
    for name, call in (
        ("glob", lambda: fs.glob("/results/*.csv")),
        ("ls", lambda: fs.ls("/results")),
        ("find", lambda: fs.find("/results", follow_links=False)),
        ("rm", lambda: fs.rm("/results/*")),
    ):
        try:
            call()
        except PermissionError as error:
            broken.append(f"{name}: {error}")
    promise(not broken, "; ".join(broken))
