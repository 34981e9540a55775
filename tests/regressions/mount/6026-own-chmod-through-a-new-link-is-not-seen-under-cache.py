"""Owed (R6): under `--cache`, "what this mount has changed, its processes see at once".

Instead, once another machine has linked a file that the mount keeps, a `chmod` on this mount by the new name does not show under
the old name until `TIME` has passed. CONTROL=1 makes the link on this mount.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    other, cached = c.mount(), c.mount("east", "--cache", "1m")
    (other / "old").write_text("1")
    os.chmod(other / "old", 0o644)
    for _ in range(4):
        os.stat(cached / "old")
    linker = cached if os.environ.get("CONTROL") == "1" else other
    os.link(linker / "old", linker / "new")
    os.chmod(cached / "new", 0o600)
    mode = os.stat(cached / "old").st_mode & 0o777
    promise(mode == 0o600, f"after this mount's own chmod to 600, its stat of the file's other name shows {mode:o}")
    print("held")
