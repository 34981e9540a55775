"""Owed (X1, O6): a machine that has been taken out of the cluster has no rights in it.

Instead, `admin remove` does not revoke the node's credential, nor say so, and a client with that credential still reads a private
file. CONTROL=1 revokes it too.
"""

import os
import tomllib

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    address = c.run("dev", "address", c.dir, "east").decode().strip()
    c.run("admin", "add", "east-meta-2", address, "--data-dir", c.root / "data", "--mark-dir", c.root / "mark")
    admins, kept = (c.dir / "cluster.toml").read_text(), c.root / "kept.toml"
    credential = tomllib.loads((c.dir / "nodes/east-meta-2.toml").read_text())["cluster"]["credential"]
    kept.write_text(admins.replace(tomllib.loads(admins)["credential"], credential))
    c.run("admin", "remove", "east-meta-2")
    if os.environ.get("CONTROL"):
        c.run("admin", "revoke", "--force", kept)
    c.run("put", "-", "/private", data=b"secret")
    c.run("chmod", "600", "/private")
    read = c.attempt("--cluster", kept, "cat", "/private", "--timeout", "10s")
    print(read.stderr.decode().strip())
    promise(read.stdout != b"secret", "the credential of a node that has been removed reads a private file")
