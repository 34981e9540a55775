"""Owed (I3, X12; import.md): once a closed source is imported, the past of its copy is closed to those whom the source shuts out.

Instead, only the newest copy is closed. If an earlier run has replaced one, a stranger still reads the same bytes with `--at`.

With CONTROL=1 no run comes in between.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    (source := c.root / "source").mkdir(), (file := source / "salaries").write_text("private\n")
    c.run("import", source, "/copy")
    c.run("put", "-", "/mark")
    then = c.json("history", "/mark")[0]["time"]
    read = lambda: c.attempt("--cluster", c.root / "eve", "cat", "--at", then, "/copy/salaries").stdout
    given(read(), "the stranger cannot read the past of the open file")
    if not CONTROL:
        file.write_text("private\nmore\n"), c.run("import", source, "/copy")
    file.chmod(0o600), c.run("import", source, "/copy")
    promise(not (shown := read()), f"the source and its copy have mode 600, and a stranger reads {shown} from the past")
