"""Owed (P7b): `stat` of a path shows the last saved version.

Instead, through a bind mount of the file it shows the length from before a rewrite, until somebody opens it there.
CONTROL=1: by the file's own path.
"""

import os
import subprocess

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    m, bound = c.mount(), c.root / "bound"
    c.run("put", "-", "/f", data=b"old"), bound.touch()
    subprocess.run(["mount", "--bind", m / "f", bound], check=True)
    path = m / "f" if os.environ.get("CONTROL") == "1" else bound
    try:
        c.run("put", "--replace", "-", "/f", data=b"0123456789")
        promise(within(10, lambda: path.stat().st_size == 10), f"stat of a file of 10 bytes says {path.stat().st_size}")
    finally:
        subprocess.run(["umount", "-l", bound])
