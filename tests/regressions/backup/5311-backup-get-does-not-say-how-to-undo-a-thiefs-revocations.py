"""backup.md: a backup survives a stolen `admin` credential, with which the storage nodes' own credentials can be revoked.

`backup get` must then name the way on, and that way must lead to the files, with no metadata node.
"""

import os

from rig import Cluster, given, promise

DATA, STORAGE = os.urandom(20_000), [f"east-storage-{number}" for number in (1, 2, 3)]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--keep-erased", "1h") as c:
    c.run("put", "-", "/file", data=DATA)
    c.run("backup", "create", c.root / "backup")
    for node in STORAGE:
        c.run("admin", "revoke", "--force", c.dir / "nodes" / f"{node}.toml")
    get = ("backup", "get", c.root / "backup", "/file", "--to", c.root / "got")
    refused = c.attempt(*get, "--timeout", "3s")
    given(refused.returncode == 1, "the revoked nodes still serve")
    promise(b"admin renew" in refused.stdout, f"it says only {refused.stdout!r}")

    c.kill("east-meta-1", *STORAGE)
    for node in STORAGE:
        c.run("admin", "renew", node)
    c.start(*STORAGE)
    promise(c.attempt(*get).returncode == 0 and (c.root / "got").read_bytes() == DATA, "renewing does not help")
