"""Owed: a user who may not write a file cannot get another's bytes into it, or learn them, by a link in a shared directory.

Instead root's append in a sticky directory follows a stranger's symbolic link. Root's own link is followed.
"""

import contextlib

import fsspec
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "stranger")
    root = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    root.pipe_file("/private", b"root's"), root.chmod("/private", 0o600), root.symlink("/private", "/own")
    fsspec.filesystem("tidewater", cluster=str(c.root / "stranger")).symlink("/private", "/planted")
    for name in "/own", "/planted":
        with contextlib.suppress(PermissionError), root.open(name, "ab") as file:
            file.write(name.encode())
    promise(root.cat_file("/private") == b"root's/own", f"the file has {root.cat_file('/private')}")
