"""Owed (O6, P6; deployment.md, where `mark_dir` is "required"): a metadata node knows when its data disk is old.

Instead, `admin add` takes a node with no `--mark-dir`, and says nothing. After a reboot such a node cannot tell a restored data
directory from its own. CONTROL=1 gives it one.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    address = c.run("dev", "address", c.dir, "east").decode().strip()
    mark = ["--mark-dir", c.root / "mark"] if os.environ.get("CONTROL") else []
    done = c.attempt("admin", "add", "east-meta-2", address, "--data-dir", c.root / "data", *mark)
    said = (done.stdout + done.stderr).decode().strip()
    promise(
        done.returncode or "mark_dir" in (c.dir / "nodes/east-meta-2.toml").read_text(),
        f"the node has no mark_dir, and the command exits with 0 and says {said!r}",
    )
