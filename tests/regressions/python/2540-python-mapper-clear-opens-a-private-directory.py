"""Owed (Y11, X2, W5): removing all keys of a mapper lets nobody in, and lifts no quota.

Instead `clear` removes the mapper's directory and makes a new one. A directory of mode 700 comes back with 755, so all that is stored next is public.
If root does it, the owner and the quota go too. The control deletes the keys one by one.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

os.umask(0o022)
with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    c.run("mkdir", "-m", "700", "/private")
    c.run("quota", "set", "/private", "--bytes", "1MB")
    mapper = fs.get_mapper("/private")
    mapper["key"] = b"old secret"
    mapper.delitems(list(mapper)) if CONTROL else mapper.clear()
    mapper["key"] = b"new secret"
    mode, has_quota = fs.info("/private")["mode"], b"/private" in c.run("quota", "list")
    promise(
        mode == 0o700 and has_quota,
        f"the directory had mode 700 and a quota. Now it has mode {mode:o} and {'a' if has_quota else 'no'} quota",
    )
