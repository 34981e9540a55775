"""Owed (I6): `export` "leaves what is only there".

Instead, when a directory is to gain a right, it removes every local file in or below it whose name is `.tidewater-` and six letters
or digits, such as `.tidewater-config`. It lists nothing, and exits with 0.

With CONTROL=1 the directory's mode stays as it was.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    local = c.root / "copy"
    c.run("mkdir", "/project"), c.run("chmod", "750", "/project"), c.run("put", "-", "/project/f", data=b"x")
    c.run("export", "/project", local)
    own = [local / ".tidewater-config", local / ".tidewater-backup"]
    for path in own:
        path.write_text("the only copy")
    if os.environ.get("CONTROL") != "1":
        c.run("chmod", "755", "/project")
    said = c.run("export", "/project", local)
    gone = [path.name for path in own if not path.exists()]
    promise(not gone, f"export has removed the local {gone}, and said {said}")
