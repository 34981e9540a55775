"""Owed (R9; semantics.md: "Listing a directory also takes the right to search it"): no user gets past a closed directory by what
another has cached.

Instead, under `--cache-all`, a stranger who is refused the listing of a directory of mode 744 gets it once its owner has listed it.
CONTROL=1 leaves the owner's listings out.
"""

import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    c.root.chmod(0o755)
    c.run("mkdir", "/closed")
    c.run("put", "-", "/closed/secret-name", data=b"1")
    c.run("chmod", "744", "/closed")
    closed = c.mount("east", "--read-only", "--cache", "1m", "--cache-all") / "closed"
    listed = lambda: subprocess.run(["ls", closed], user=1001, group=1001, extra_groups=[], capture_output=True).stdout
    given(not listed(), "the directory is open to the stranger from the start")
    for _ in range(0 if os.environ.get("CONTROL") == "1" else 4):
        os.listdir(closed)
    promise(not (names := listed()), f"the stranger lists {names}")
    print("held")
