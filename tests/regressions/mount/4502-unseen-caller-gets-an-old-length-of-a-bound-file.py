"""Owed (P7b): `stat` through a bind mount of one file shows its last save, or fails.

Instead, while a reader has the file open there, a caller outside the mount's pid namespace gets the length from before a rewrite.
"""

import contextlib
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount(under=["unshare", "--pid", "--kill-child"])
    c.run("put", "-", "/f", data=b"first\n"), (bound := c.root / "bound").touch()
    given(subprocess.run(["mount", "--bind", mount / "f", bound], check=False).returncode == 0, "no bind mount")
    try:
        with bound.open("rb"):
            c.run("put", "--replace", "-", "/f", data=b"n" * 20)
            with contextlib.suppress(OSError):
                promise((size := bound.stat().st_size) == 20, f"stat gave {size} for 20")
    finally:
        subprocess.run(["umount", "-l", bound], check=False)
